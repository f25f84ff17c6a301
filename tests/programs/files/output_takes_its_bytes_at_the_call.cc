// Later changes to the bytes, or freeing them, do not reach the file.
//
// file: small=first
// file_like: large=x{300000}

#include <tine/tine.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <span>
#include <vector>

int main() {
  char small[] = "first";
  tine::output("small", std::as_bytes(std::span(small, 5)));
  *static_cast<volatile char*>(small) = '!';
  tine::fork([] {
    std::vector<char> large(300007, 'x');
    tine::output("large", std::as_bytes(std::span(large).subspan(7)));
    std::ranges::fill(large, '!');
    tine::fork([&] { assert(large[100000] == '!'); }).join();
  }).join();
}
