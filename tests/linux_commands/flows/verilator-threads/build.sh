#!/bin/sh -e
verilator --cc --exe --build -O3 -Wno-fatal -Wno-UNOPTFLAT --threads 2 -CFLAGS -DTHREADS=2 -MAKEFLAGS "OPT_FAST=-O0 OPT_GLOBAL=-O0" tb.sv main.cpp
