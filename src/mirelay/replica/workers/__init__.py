"""Worker processes, which take TLS, HTTP and signatures off the consensus loop."""
