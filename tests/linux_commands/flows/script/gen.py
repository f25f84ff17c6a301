"""Writes firmware with random constants, and the answer that it should give."""

import random
from pathlib import Path

values = [random.getrandbits(31) for _ in range(64)]  # Not seeded.
Path("fw.c").write_text(f"const unsigned table[] = {{{', '.join(map(str, values))}}};\n")
Path("want.txt").write_text(f"{sum(values) % 2**32:08x}\n")
