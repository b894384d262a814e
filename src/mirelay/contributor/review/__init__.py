"""`mirelay review`: a local page to see, exclude and label examples (journal/review.md)."""
