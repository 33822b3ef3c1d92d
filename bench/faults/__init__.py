"""Fault injection and checking, shared by the cluster tests and bench/run.py."""
