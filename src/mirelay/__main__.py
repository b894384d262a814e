"""Entry point of `python -m mirelay`."""

from mirelay.cli.main import main

if __name__ == "__main__":
    main(prog_name="mirelay")
