"""The deterministic state machine, its hash chain and offline verification."""
