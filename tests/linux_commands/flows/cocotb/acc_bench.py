"""Checks the accumulator against a model, with random operands."""

import random
from typing import Any

import cocotb
import numpy
from cocotb.clock import Clock
from cocotb.triggers import FallingEdge


@cocotb.test()  # type: ignore[misc]
async def sums(dut: Any) -> None:
    pairs = numpy.random.default_rng(random.getrandbits(32)).integers(0, 1 << 16, (300, 2))
    Clock(dut.clk, 10, "ns").start()
    dut.rst.value = 1
    for _ in range(2):
        await FallingEdge(dut.clk)
    dut.rst.value = 0
    wanted = 0
    for a, b in pairs.tolist():
        dut.a.value, dut.b.value = a, b
        await FallingEdge(dut.clk)
        wanted = (wanted + a * b) % (1 << 32)
        assert dut.sum.value == wanted
    cocotb.log.info("sum %08x, spectrum %.3f", wanted, numpy.abs(numpy.fft.fft(numpy.sin(pairs[:, 0]))).sum())
