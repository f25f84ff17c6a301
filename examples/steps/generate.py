#!/usr/bin/python3
"""Writes a random program for core.sv to program.hex. Its arguments are a seed and a length."""

import random
import sys
from pathlib import Path

draw = random.Random(int(sys.argv[1]))
words = [draw.choice([0, 0, 1, 2, 3, 4]) << 12 | draw.getrandbits(12) for _ in range(int(sys.argv[2]))]
Path("program.hex").write_text("".join(f"{word:04x}\n" for word in [*words, 0xFFFF]))
