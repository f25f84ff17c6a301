// Preloaded into nodes. Changes "hello" to "jello" just before it is encrypted: the first time that a process sends it,
// and now and then after that.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <string>

extern "C" int SSL_write_ex(void* ssl, const char* bytes, std::size_t size, std::size_t* written) {
  static const auto real = reinterpret_cast<decltype(&SSL_write_ex)>(dlsym(RTLD_NEXT, "SSL_write_ex"));
  static std::atomic<int> seen = 0;
  std::string copy(bytes, size);
  if (const std::size_t at = copy.find("hello"); at != copy.npos && seen++ % 7 == 0) {
    copy[at] = 'j';
    write(STDERR_FILENO, "garbled\n", 8);
  }
  return real(ssl, copy.data(), size, written);
}
