"""What each kind of fault does. An action returns whether the fault took effect."""
