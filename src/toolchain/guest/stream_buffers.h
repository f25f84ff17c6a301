// A stream's buffer is never merged, so it must not be memory that the program gave to setvbuf or pubsetbuf: a child
// may close the stream, and then store there or free it. What such memory holds is indeterminate, so at a fork the
// stream moves to a buffer of its own, and the program's is ordinary memory again.
#pragma once

#include <cstdio>
#include <iosfwd>

namespace tine::guest {

// The stream has been flushed.
void GiveOwnBuffer(std::FILE& file);
void GiveOwnBuffer(std::filebuf& buffer);

}  // namespace tine::guest
