"""`speech`: Whisper learns to transcribe recordings (journal/chat-and-speech.md)."""
