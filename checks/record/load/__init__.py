"""Plays apps, faults and an operator, and records what they see. Nothing here judges."""
