// madvise and mremap give a mapping's own bytes, whoever made it, and whatever has become of the file's name.
//
// each: dropped grown input shrunk anonymous unreadable childs unmapped_by_child
// input: word=abcdef

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cerrno>
#include <cstdio>
#include <string>

constexpr size_t kPage = 4096;

char* Map(int file, size_t size, int flags = MAP_PRIVATE, int protection = PROT_READ | PROT_WRITE, off_t offset = 0) {
  return static_cast<char*>(mmap(nullptr, size, protection, flags, file, offset));
}

int main(int, char** argv) {
  const std::string use = argv[1];
  const int file = open("/tmp/pages", O_RDWR | O_CREAT, 0644), input = open("/in/word", O_RDONLY);
  for (const char c : {'a', 'b', 'c', 'd'}) write(file, std::string(kPage, c).data(), kPage);
  char* pages = Map(file, 2 * kPage, MAP_PRIVATE, PROT_READ | PROT_WRITE, kPage);
  close(file), unlink("/tmp/pages");
  pages[0] = pages[kPage] = pages[kPage + 9] = '!';

  if (use == "dropped") {
    assert(madvise(pages + kPage, 1, MADV_DONTNEED) == 0);
    assert(pages[0] == '!' && pages[kPage] == 'c' && pages[kPage + 9] == 'c');
  } else if (use == "grown") {
    pages = static_cast<char*>(mremap(pages, 2 * kPage, 3 * kPage, MREMAP_MAYMOVE));
    assert(pages[0] == '!' && pages[1] == 'b' && pages[2 * kPage] == 'd');
    assert(madvise(pages, kPage, MADV_DONTNEED) == 0 && pages[0] == 'b');
  } else if (use == "input") {
    char* word = Map(input, 6);
    word[0] = '!';
    assert(madvise(word, 6, MADV_DONTNEED) == 0 && word[0] == 'a');
  } else if (use == "shrunk") {
    assert(mremap(pages, 2 * kPage, kPage, MREMAP_MAYMOVE) == pages && pages[1] == 'b' && munmap(pages, kPage) == 0);
  } else if (use == "anonymous") {
    char *own = Map(-1, kPage, MAP_PRIVATE | MAP_ANONYMOUS), *shared = Map(-1, kPage, MAP_SHARED | MAP_ANONYMOUS);
    own[9] = shared[9] = 1;
    assert(madvise(own + 1, kPage - 1, MADV_DONTNEED) == -1 && own[9] == 1);
    assert(madvise(own, 1, MADV_DONTNEED) == 0 && own[9] == 0);
    assert(madvise(shared, kPage, MADV_DONTNEED) == 0 && shared[9] == 1);
  } else if (use == "unreadable") {
    assert(Map(open("/tmp/other", O_WRONLY | O_CREAT, 0644), 1) == MAP_FAILED && errno == EACCES);
  } else if (use == "childs") {
    char* word = tine::fork([=] { return tine::fork([=] { return Map(input, 6); }).join(); }).join();
    assert(madvise(word, 6, MADV_DONTNEED) == 0 && word[0] == 'a');
  } else {
    tine::fork([=] { munmap(pages, 2 * kPage); }).join();
    char* zeros = Map(-1, 2 * kPage, MAP_PRIVATE | MAP_ANONYMOUS);
    assert(madvise(zeros, 2 * kPage, MADV_DONTNEED) == 0 && zeros[0] == 0);
  }
}
