// A tee or a logger: a stream buffer of the program's that it gave to cout or its like. Its text must leave at each
// fork, join and end, as the library's does. But its `sync` may store, and silent siblings must not conflict in it. So
// it is synced only if it has taken text: in its put area, or through a function that the compiler's pass has seen.
// A prebuilt one cannot say, and is always synced.
#pragma once

namespace tine::guest {

void FlushOwnBuffers();

}  // namespace tine::guest
