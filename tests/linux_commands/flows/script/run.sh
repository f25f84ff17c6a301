#!/bin/sh -e
python3 gen.py
gcc -O2 -c fw.c
objcopy -O binary -j .rodata fw.o fw.bin
gcc -O2 sim.c -o sim
printf 'varies: '
cat fw.bin | ./sim | tee got.txt
diff got.txt want.txt
echo TEST PASSED
