"""Wire messages, signatures, TLS identities and error codes."""
