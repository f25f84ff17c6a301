#!/usr/bin/python3
"""Runs program.hex on a model of core.sv, and compares each result with trace.log."""

import sys
from pathlib import Path

registers = [0, 0, 0, 0]
words = [int(line, 16) for line in Path("program.hex").read_text().split()[:-1]]
for pc, (word, logged) in enumerate(zip(words, Path("trace.log").read_text().splitlines(), strict=True)):
    destination = word >> 10 & 3
    a, b = registers[destination], registers[word >> 8 & 3]
    registers[destination] = [word, a + b, a - b, a ^ b, (a - (a & 0x80) * 2) >> (b & 7)][word >> 12] & 0xFF
    if logged != f"r{destination} = {registers[destination]:02x}":
        sys.exit(f"at time {10 * pc} the core gave 0x{logged[-2:]}, and the model 0x{registers[destination]:02x}")
print("TRACES MATCH")
