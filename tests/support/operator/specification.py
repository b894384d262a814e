from pathlib import Path

EXAMPLES_DIRECTORY = Path(__file__).parents[3] / "examples"
