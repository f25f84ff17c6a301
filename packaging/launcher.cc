// In a bundle, a copy of this stands in the place of each program that needs shared libraries. It runs the program of
// its own name in lib/tine/programs, with the loader and the libraries that are in that folder.
//
// It maps the loader itself, and does not exec it. So /proc/self/exe and `ps` still show the program where it belongs,
// and the environment is left as it was for whatever the program starts. See journal/bundle.md.

#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace {

using namespace std::string_view_literals;
using Word = std::uintptr_t;

constexpr std::string_view kPrograms = "/lib/tine/programs/";
constexpr std::string_view kLoader = "ld-linux-x86-64.so.2";
constexpr std::size_t kMostPathBytes = 4096;
constexpr Word kPageBytes = 4096;
constexpr int kCannotRun = 127;  // As in a shell.

// Negative for an error.
long Linux(long number, auto a, auto b, auto c, long d = 0, long e = 0, long f = 0) {
  register long r10 asm("r10") = d;
  register long r8 asm("r8") = e;
  register long r9 asm("r9") = f;
  asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
  return number;
}

[[noreturn]] void Fail(std::string_view message) {
  Linux(SYS_write, 2L, message.data(), message.size());
  Linux(SYS_exit_group, long{kCannotRun}, 0L, 0L);
  __builtin_trap();
}

long MustLoad(long result) {
  if (result < 0) Fail("tine: cannot load the bundle's loader; unpack it again, where programs may be run\n"sv);
  return result;
}

class Path {
 public:
  void Set(std::string_view prefix, std::string_view name) {
    char* end = bytes_;
    const auto add = [&](std::string_view part) {
      for (const char c : part) *end++ = c;
    };
    add(prefix);
    add(kPrograms);
    add(name);
    *end = '\0';
  }
  const char* c_str() const { return bytes_; }

 private:
  char bytes_[kMostPathBytes + kPrograms.size() + kLoader.size() + 1];
};

// Looks in each folder above this program. Returns the loader's descriptor.
long FindLoader(Path& loader, Path& program) {
  char self[kMostPathBytes];
  const long size = Linux(SYS_readlink, +"/proc/self/exe", +self, sizeof self);
  if (size <= 0) Fail("tine: cannot read /proc/self/exe; mount /proc\n"sv);
  std::string_view name;
  for (long end = size - 1; end >= 0; --end) {
    if (self[end] != '/') continue;
    if (name.empty()) name = {self + end + 1, self + size};
    loader.Set({self, self + end}, kLoader);
    program.Set({self, self + end}, name);
    if (const long file = Linux(SYS_open, loader.c_str(), long{O_RDONLY}, 0L); file >= 0) return file;
  }
  Fail("tine: this program has been taken out of its bundle; make a symbolic link to it, and not a copy\n"sv);
}

long ProtectionOf(const Elf64_Phdr& segment) {
  return ((segment.p_flags & PF_R) != 0 ? PROT_READ : 0) | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

void MapSegment(long file, const Elf64_Phdr& segment, Word base) {
  const Word begin = base + segment.p_vaddr;
  const Word skew = begin % kPageBytes;
  MustLoad(Linux(SYS_mmap, begin - skew, skew + segment.p_filesz, ProtectionOf(segment), MAP_PRIVATE | MAP_FIXED, file,
                 static_cast<long>(segment.p_offset - skew)));
  if (segment.p_memsz == segment.p_filesz) return;
  for (Word at = begin + segment.p_filesz; at % kPageBytes != 0; ++at) *reinterpret_cast<char*>(at) = 0;
}

// As the kernel would. Its header is at the start of its first segment.
const Elf64_Ehdr& MapLoader(long file) {
  struct {
    Elf64_Ehdr header;
    Elf64_Phdr segments[32];
  } start;
  if (Linux(SYS_read, file, &start, sizeof start) != sizeof start || start.header.e_phoff != sizeof start.header ||
      start.header.e_phnum > std::size(start.segments)) {
    MustLoad(-1);
  }
  const std::span segments(start.segments, start.header.e_phnum);
  Word size_bytes = 0;
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type == PT_LOAD) size_bytes = segment.p_vaddr + segment.p_memsz;
  }
  const Word base =
      MustLoad(Linux(SYS_mmap, 0L, size_bytes, long{PROT_READ | PROT_WRITE}, MAP_PRIVATE | MAP_ANONYMOUS, -1));
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type == PT_LOAD) MapSegment(file, segment, base);
  }
  Linux(SYS_close, file, 0L, 0L);
  return *reinterpret_cast<const Elf64_Ehdr*>(base);
}

// Copies through the next null word.
void CopyList(const Word*& from, Word*& to) {
  while ((*to++ = *from++) != 0) continue;
}

// The loader must find that it was the program which the kernel started.
void CopyAuxiliaryVector(const Word* from, Word* to, const Elf64_Ehdr& loader) {
  const auto base = reinterpret_cast<Word>(&loader);
  do {
    const Word type = *to++ = *from++;
    *to = *from++;
    if (type == AT_PHDR) *to = base + loader.e_phoff;
    if (type == AT_PHNUM) *to = loader.e_phnum;
    if (type == AT_ENTRY) *to = base + loader.e_entry;
  } while (to++ [-1] != AT_NULL);
}

}  // namespace

// The stack has the count of the arguments, the arguments, the environment and the auxiliary vector.
extern "C" [[noreturn, gnu::used]] void Launch(const Word* stack) {
  Path loader_path, program;
  const Elf64_Ehdr& loader = MapLoader(FindLoader(loader_path, program));

  // The library path takes the place of LD_LIBRARY_PATH, so the libraries of a site's other tools are not loaded.
  const Word count = *stack++;
  const char* name = count == 0 ? "" : reinterpret_cast<const char*>(*stack++);
  constexpr std::size_t kMostOtherWords = 256;
  std::size_t words = count + kMostOtherWords;
  for (const Word* variable = stack + (count == 0 ? 1 : count); *variable != 0; ++variable) ++words;
  Word* const fresh = static_cast<Word*>(__builtin_alloca_with_align(words * sizeof(Word), 128));
  Word* to = fresh + 1;
  const auto add = [&](auto... arguments) { ((*to++ = reinterpret_cast<Word>(arguments)), ...); };
  add(loader_path.c_str(), "--library-path", "$ORIGIN", "--argv0", name, program.c_str());
  CopyList(stack, to);
  *fresh = to - fresh - 2;
  CopyList(stack, to);
  CopyAuxiliaryVector(stack, to, loader);
  asm volatile("mov %0, %%rsp; jmp *%1"
               :
               : "r"(fresh), "r"(reinterpret_cast<Word>(&loader) + loader.e_entry), "d"(0L)
               : "memory");
  __builtin_unreachable();
}

asm(".text; .globl _start; _start: mov %rsp, %rdi; call Launch");
