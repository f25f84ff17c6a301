# A server and its client on loopback, as a JTAG bridge has them, and a child that crashes.
proc accept {channel address port} {
  fconfigure $channel -buffering line
  fileevent $channel readable "puts $channel \[string toupper \[gets $channel\]\]"
}
set server [socket -server accept -myaddr 127.0.0.1 0]
set client [socket -async 127.0.0.1 [lindex [fconfigure $server -sockname] 2]]
fconfigure $client -buffering line
puts $client idcode
fileevent $client readable {set reply [gets $client]}
vwait reply
puts $reply
puts [exec seq 1 10000 | grep 77 | wc -l]
catch {exec sh -c {kill -SEGV $$}} message options
puts [lindex [dict get $options -errorcode] 2]
