# Threads, a filter, an alarm in a loop that makes no call, and a lock between processes.
use strict;
use threads;
use Fcntl ':flock';
use IPC::Open2;
use POSIX;
use Time::HiRes 'ualarm';
$| = 1;

print join(',', map { $_->join } map { threads->create(sub { my $sum = 0; $sum += $_ for 1 .. $_[0] * 10000; $sum }, $_) } 1 .. 3), "\n";

my $sorter = open2(my $from, my $to, 'sort', '-n');
print $to "$_\n" for reverse 1 .. 20000;
close $to;
print((<$from>)[5]);
waitpid $sorter, 0;

eval { local $SIG{ALRM} = sub { die "alarm\n" }; ualarm 2000; 1 while 1 };
print $@;

open my $lock, '>', 'lock';
flock $lock, LOCK_EX;
if (!fork) {
  open my $again, '<', 'lock';
  POSIX::_exit(flock($again, LOCK_EX | LOCK_NB) ? 1 : 3);
}
wait;
print $? >> 8, "\n";
