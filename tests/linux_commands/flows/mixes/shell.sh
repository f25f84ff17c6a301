# Pipes with and without names, jobs, traps and time limits.
diff <(seq 3) <(seq 4)
coproc DOUBLE { while read -r x; do echo $((x * 2)); done; }
echo 21 >&"${DOUBLE[1]}" && read -r answer <&"${DOUBLE[0]}" && echo "$answer"
kill "$DOUBLE_PID" && wait
mkfifo named
seq 100000 >named &
wc -l <named
timeout 0.01 sleep 600; echo $?
timeout 0.01 sh -c 'while :; do :; done'; echo $?
seq 20 | xargs -P4 -n5 echo | sort -n
yes | head -2; echo "${PIPESTATUS[*]}"
trap 'echo trapped' USR1; kill -USR1 $$
mkdir -p d/e && echo 1 >d/e/f && cp -a d g && tar cf - g | tar tf - | sort
seq 100000 | sort -r --parallel=2 -S100K | sort -n | md5sum
seq 5000 | grep -P '\d{3}7$' | wc -l
cat /proc/self/comm >/dev/stdout
