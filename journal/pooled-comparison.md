# The relay against pooled training

Interim results are in [docs/real-data.md](../docs/real-data.md) and [docs/strategies.md](../docs/strategies.md).
