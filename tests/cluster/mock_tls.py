"""Lets a test's server take the place of a controller."""

import ssl
import subprocess


def enable_tls(server, tls_directory):
    """Gives `server` a new self-signed certificate, and writes that to tls_directory/ca.pem."""
    tls_directory.mkdir(exist_ok=True)
    certificate_path, key_path = tls_directory / "ca.pem", tls_directory / "ca.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=mock",
         "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate_path, "-keyout", key_path],
        check=True, capture_output=True,
    )
    wrap_server_socket(server, certificate_path, key_path)


def enable_cluster_tls(server, cluster):
    """Gives `server` the certificate of the controller of `cluster`, which its commands trust."""
    tls_directory = cluster.directory / "tls"
    wrap_server_socket(server, tls_directory / "host.pem", tls_directory / "host.key")


def wrap_server_socket(server, certificate_path, key_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    server.socket = context.wrap_socket(server.socket, server_side=True)
