"""`chat`: a causal language model learns replies, or plain text (journal/chat-and-speech.md)."""
