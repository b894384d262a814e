"""What all routes share: connections, their admission and limits, and HTTP helpers."""
