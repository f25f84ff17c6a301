# NL3: after `recover` beside a lasting cut, new jobs wait for over half a minute

**Status:** dismissed

**Showed:** of 3,000 fresh unclean seeds from 52700000, at 169d3c4, two failed: 52700055 and 52701176, "a small job was slow". So did 41000001 of 600, earlier. Nothing was lost or denied.

**Cause:** after `recover`, jobs wait until the members that are cut off have been removed, as the documents say ([L7](L7-recover-undone.md)). The removal was slow only because the simulator's administrator sends each request to a node at random. One that is cut off from etcd takes 4.5 s to refuse, and both seeds drew such a node again and again. The shipped command passes over nodes that are not ready.

**Fix:** none in Tine. After `recover`, the simulator's administrator now passes over a node that has refused it and is still not ready; two at most, as the shipped command does. With just that change at cb8a028, both seeds pass. They keep their course until it first passes one over, and the limits are the same.

**Test:** `WholeNodes.KeepThemUnderUncleanFaults` demands it still. Later changes have reshuffled the two seeds.

**Cost:** none.
