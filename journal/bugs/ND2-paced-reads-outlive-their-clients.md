# ND2: reads that waited their turn outlived their clients

**Status:** fixed

**Showed:** Behind 600 clients that read nothing, one user asked and hung up 7,500 times. The node grew by 31 MB in 16 s, outside every bound.

**Cause:** NZ1's queue kept each request, with its closed connection, until its turn came. The limit on connections does not count those.

**Fix:** A connection that closes withdraws its request. The same load now adds nothing.

**Test:** `ClientConnection.ARequestThatWaitsForRoomIsForgottenWhenItsClientGoes`, in `src/net`, which fails without it.

**Cost:** none.
