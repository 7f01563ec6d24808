"""What an operator does after disks have been lost or restored: trusts and salvages."""

from datetime import datetime


def seconds_of(text: str) -> float:
    """Turns a time in the product's JSON into Unix seconds."""
    return datetime.fromisoformat(text).timestamp()
