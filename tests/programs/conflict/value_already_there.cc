// A store counts even if it changes nothing, whatever its width or kind.
//
// each: byte int double long_double vector struct atomic_store atomic_exchange compare_exchange stream
// conflict: task=0.1 other=0.0 symbol=shared

#include <immintrin.h>
#include <tine/tine.h>

#include <atomic>
#include <string_view>

struct Big {
  char bytes[200];
};
alignas(32) Big shared;
Big zeros;
volatile int zero;

template <class T>
T& As() {
  return *reinterpret_cast<T*>(&shared);
}

int main(int, char** argv) {
  tine::parallel_for(2, [kind = std::string_view(argv[1])](size_t) {
    int expected = 0;
    if (kind == "byte") As<char>() = zero;
    if (kind == "int") As<int>() = zero;
    if (kind == "double") As<double>() = zero;
    if (kind == "long_double") As<long double>() = zero;
    if (kind == "vector") As<__m128i>() = _mm_set1_epi32(zero);
    if (kind == "struct") shared = zeros;
    if (kind == "atomic_store") std::atomic_ref(As<int>()).store(zero);
    if (kind == "atomic_exchange") std::atomic_ref(As<int>()).exchange(zero);
    if (kind == "compare_exchange") std::atomic_ref(As<int>()).compare_exchange_strong(expected, zero);
    if (kind == "stream") _mm_stream_si32(&As<int>(), zero);
  });
}
