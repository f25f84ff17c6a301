# NPH1: a refusal from etcd 3.6 was taken for an answer

**Status:** fixed

**Found by:** trying public reports of other tools' faults on Tine.

**Showed:** With a site's etcd 3.6, or behind a proxy, a refused read gave "there is no run" or an empty list, and a submission to a full etcd never ended. An etcd with `--host-whitelist` refused every request.

**Cause:** A refusal was known by its `error` field, which 3.6 leaves out, and the HTTP status was ignored. Every request said `Host: etcd`.

**Fix:** A reply is a success only with status 200 and etcd's header. "Not found" is believed only from etcd's server, since its gateway gives the same code for an unknown path. Requests name the endpoint's host.

**Test:** `tests/administration/test_site_etcd_replies.py`, which fails at 4659980. It uses etcd 3.4 behind a relay that gives the other replies; no real 3.6 was run.

**Cost:** none.
