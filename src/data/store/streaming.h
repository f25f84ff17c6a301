// Filling frames that are not in the processor's cache. Ordinary stores would first read each line, and push out what a
// task is working on. These take about half as long: see journal/bulk-data.md.
#pragma once

#include <immintrin.h>

#include "base/bytes.h"

namespace tine {

// Both are for whole frames.
inline void StreamInto(MutableByteView frames, ByteView bytes) {
  for (std::size_t at = 0; at < frames.size(); at += sizeof(__m256i)) {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(&frames[at]),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&bytes[at])));
  }
  _mm_sfence();
}

inline void StreamZerosInto(MutableByteView frames) {
  for (std::size_t at = 0; at < frames.size(); at += sizeof(__m256i)) {
    _mm256_stream_si256(reinterpret_cast<__m256i*>(&frames[at]), _mm256_setzero_si256());
  }
  _mm_sfence();
}

}  // namespace tine
