/* The C API of the client library. flowring/client.h documents the behavior. */
#pragma once

/* NOLINTBEGIN: C naming and syntax. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Not thread-safe: use one client per thread. */
typedef struct flowring_client flowring_client;

enum flowring_action {
  FLOWRING_ACCEPT,
  FLOWRING_DROP,
  FLOWRING_REFUSED, /* The packet had no effect on any record. */
  FLOWRING_TIMEOUT, /* The packet's effect is indeterminate. */
  FLOWRING_SKIP     /* The frame is not IP. */
};

/* Submit other packets, such as ICMP and fragments, with flowring_submit_frames(). */
enum flowring_packet_kind {
  FLOWRING_DATA, /* A TCP segment with ACK and no SYN, FIN or RST; or a UDP datagram. */
  FLOWRING_TCP_SYN,
  FLOWRING_TCP_SYN_ACK,
  FLOWRING_TCP_FIN,
  FLOWRING_TCP_RST,
  FLOWRING_TCP_RST_ACK,
  /* An RST whose sequence number is the highest segment end that its sender has sent. */
  FLOWRING_TCP_RST_AT_SEGMENT_END = 29,
  /* Added to the kind of an IPv6 packet whose protocol follows an authentication header. */
  FLOWRING_AUTHENTICATION_HEADER_FLAG = 0x80
};

/* LINKTYPE_ numbers of the pcap format. */
enum flowring_link_type { FLOWRING_LINK_ETHERNET = 1, FLOWRING_LINK_RAW_IP = 101 };

/* See flowring/checksum_mode.h. */
enum flowring_checksum_mode {
  FLOWRING_CHECKSUM_IGNORE,
  FLOWRING_CHECKSUM_VERIFY,
  FLOWRING_CHECKSUM_VERIFY_UNLESS_OFFLOADED,
  FLOWRING_CHECKSUM_VERIFY_ALL
};

/* In host byte order. */
typedef struct {
  uint16_t source_port;
  uint16_t destination_port;
  uint16_t zone;
  uint8_t protocol;
  uint8_t kind;      /* A flowring_packet_kind. */
  uint32_t sequence; /* TCP: the sequence number of an RST, else the acknowledgement number. */
  uint32_t reserved;
} flowring_packet_fields;

typedef struct {
  uint8_t source_address[4];
  uint8_t destination_address[4];
  flowring_packet_fields fields;
} flowring_ipv4_descriptor;

typedef struct {
  uint8_t source_address[16];
  uint8_t destination_address[16];
  flowring_packet_fields fields;
} flowring_ipv6_descriptor;

typedef struct {
  const void* bytes;
  size_t length;
  uint32_t original_length; /* The length on the wire if `bytes` is truncated, otherwise 0. */
  uint16_t link_type;
  uint16_t zone;
  int is_routed; /* Non-zero: a packet whose hop limit is 0 or 1 is invalid. */
} flowring_frame;

#define FLOWRING_NO_GROUP UINT32_MAX

typedef struct {
  const char* name; /* May be NULL. */
  uint32_t group;   /* May be FLOWRING_NO_GROUP. */
} flowring_device;

typedef struct {
  uint64_t packet_id;
  uint8_t verdict;
} flowring_result;

/* Describes this thread's last failure: a function that returned NULL or -1. */
const char* flowring_get_error(void);

flowring_client* flowring_open_client(const char* cluster_directory, uint32_t connect_timeout_ms);
/* The calling thread steers its own packets, as an embedded interface card. */
flowring_client* flowring_open_embedded_client(const char* cluster_directory,
                                               uint32_t connect_timeout_ms);
/* Accepts NULL. */
void flowring_close_client(flowring_client* client);

size_t flowring_get_ingress_count(const flowring_client* client);
size_t flowring_get_pending_count(const flowring_client* client);
/* Returns 1 if the embedded interface card takes new packets, otherwise 0. */
int flowring_is_steering(const flowring_client* client);

/* Returns an index for flowring_select_device_path(), or -1. */
ptrdiff_t flowring_register_device_path(flowring_client* client, flowring_device input,
                                        flowring_device output);
/* Sets the devices of the packets that are submitted later. Returns 0 or -1. */
int flowring_select_device_path(flowring_client* client, size_t path_index);

/* These return the number of packets taken, which is short under back-pressure, or -1. */
ptrdiff_t flowring_submit_ipv4(flowring_client* client, size_t ingress_index,
                               const flowring_ipv4_descriptor* descriptors, size_t count,
                               uint64_t first_packet_id);
ptrdiff_t flowring_submit_ipv6(flowring_client* client, size_t ingress_index,
                               const flowring_ipv6_descriptor* descriptors, size_t count,
                               uint64_t first_packet_id);
ptrdiff_t flowring_submit_frames(flowring_client* client, size_t ingress_index,
                                 const flowring_frame* frames, size_t count,
                                 uint64_t first_packet_id);
ptrdiff_t flowring_submit_frame(flowring_client* client, size_t ingress_index,
                                const flowring_frame* frame, uint64_t packet_id);

/* Applies to each frame that is submitted from now on. The default is FLOWRING_CHECKSUM_IGNORE. */
void flowring_set_checksum_mode(flowring_client* client, enum flowring_checksum_mode mode);

/* Declares that the program answers a packet's sender when its verdict asks for that. */
void flowring_enable_replies(flowring_client* client);
/* Returns 1 for the refusal of a SYN that is to be answered with a SYN-ACK, otherwise 0. */
int flowring_is_challenge(uint8_t verdict);
/* These return the acknowledgement number of that SYN-ACK. */
uint32_t flowring_compute_ipv4_cookie(const flowring_client* client,
                                      const flowring_ipv4_descriptor* syn);
uint32_t flowring_compute_ipv6_cookie(const flowring_client* client,
                                      const flowring_ipv6_descriptor* syn);
/* As those, but returns -1 if `syn` is not a TCP SYN. */
int64_t flowring_compute_frame_cookie(const flowring_client* client, const flowring_frame* syn);

/* Transmits the submitted packets and waits up to `timeout_ns`, which may be 0, for a result.
 * Returns the number of results written, or -1. */
ptrdiff_t flowring_poll_results(flowring_client* client, flowring_result* results, size_t capacity,
                                int64_t timeout_ns);

enum flowring_action flowring_get_action(uint8_t verdict);
/* For a drop by `reject`, returns 16 for a TCP reset, or the code of an ICMP or ICMPv6 "destination
 * unreachable". Otherwise returns -1, as always without flowring_enable_replies(). */
int flowring_get_reject_code(uint8_t verdict);
/* These return static strings, such as "accept" and "established". */
const char* flowring_get_action_name(uint8_t verdict);
const char* flowring_get_reason_name(uint8_t verdict);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */
