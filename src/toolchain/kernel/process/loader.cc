#include "toolchain/kernel/process/loader.h"

#include "abi/descriptor.h"
#include "execute/program/processor.h"
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/memory/file_mappings.h"
#include "toolchain/kernel/memory/user.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostSegments = 256;

template <class T>
Result<T> ReadAt(Inode& file, std::uint64_t offset) {
  T value{};
  if (file.contents.Read(offset, {reinterpret_cast<char*>(&value), sizeof value}) != sizeof value)
    return Error(ENOEXEC);
  return value;
}

bool IsLoadable(const Elf64_Phdr& segment, std::uint64_t file_bytes) {
  return segment.p_filesz <= segment.p_memsz && segment.p_memsz < kStackTop &&
         segment.p_vaddr < kStackTop - segment.p_memsz &&
         (segment.p_filesz == 0 ||
          ((segment.p_vaddr - segment.p_offset) % kPageBytes == 0 && segment.p_offset < file_bytes &&
           segment.p_filesz <= file_bytes - segment.p_offset));
}

int ProtectionOf(const Elf64_Phdr& segment) {
  return ((segment.p_flags & PF_R) != 0 ? PROT_READ : 0) | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

struct Loaded {
  Address bias = 0;
  Address headers = 0;
  Address end = 0;
};

void MapSegment(const InodePointer& file, const Elf64_Phdr& segment, Address bias) {
  const Address begin = bias + segment.p_vaddr;
  const Address file_end = begin + segment.p_filesz;
  const Address zeros = segment.p_filesz > 0 ? PageEnd(file_end) : PageStart(begin);
  const Address end = PageEnd(begin + segment.p_memsz);
  const int protection = ProtectionOf(segment);
  if (segment.p_filesz > 0) {
    ThisSpace().Map(PageStart(begin),
                    {.end = zeros, .protection = protection, .file = file, .offset = PageStart(segment.p_offset)});
    static constexpr std::array<char, kPageBytes> kZeros{};
    if (segment.p_memsz > segment.p_filesz) std::ignore = CopyToUser(file_end, kZeros.data(), zeros - file_end);
  }
  if (end > zeros) ThisSpace().Map(zeros, {.end = end, .protection = protection});
}

Result<Loaded> Map(const ElfProgram& program) {
  Address low = kUserEnd, high = 0;
  std::uint64_t alignment = kPageBytes;
  Loaded loaded;
  for (const Elf64_Phdr& segment : program.segments) {
    if (segment.p_type != PT_LOAD) continue;
    low = std::min(low, PageStart(segment.p_vaddr));
    high = std::max(high, PageEnd(segment.p_vaddr + segment.p_memsz));
    if (std::has_single_bit(segment.p_align) && segment.p_align <= kGiB)
      alignment = std::max(alignment, segment.p_align);
    const std::uint64_t headers_at = program.header.e_phoff - segment.p_offset;
    if (headers_at < segment.p_filesz) loaded.headers = segment.p_vaddr + headers_at;
  }
  if (low >= high) return Error(ENOEXEC);
  if (program.header.e_type == ET_DYN) {
    loaded.bias = (TRY(ThisSpace().FindRoom(high - low + alignment - kPageBytes)) - low + alignment - 1) & -alignment;
  }
  if (!ThisSpace().IsFree(loaded.bias + low, loaded.bias + high)) return Error(ENOMEM);
  for (const Elf64_Phdr& segment : program.segments) {
    if (segment.p_type == PT_LOAD) MapSegment(program.file, segment, loaded.bias);
  }
  loaded.headers += loaded.bias;
  loaded.end = loaded.bias + high;
  return loaded;
}

std::string Joined(const std::vector<std::string>& strings) {
  std::string text;
  for (const std::string& string : strings) text.append(string.c_str(), string.size() + 1);
  return text;
}

std::string_view BytesOfWords(const std::vector<std::uint64_t>& words) {
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof words[0]};
}

// Returns the stack pointer.
Result<Address> FillStack(const ProgramToLoad& next, const Loaded& program, Address interpreter_bias) {
  Process& process = ThisProcess();
  Address top = kStackTop - sizeof(Address);
  const auto push = [&](std::string_view bytes, std::uint64_t alignment = 1) -> Result<Address> {
    top = (top - bytes.size()) & -alignment;
    TRY(CopyToUser(top, bytes.data(), bytes.size()));
    return top;
  };
  process.arguments = std::make_shared<std::string>(Joined(next.arguments));
  process.environment = std::make_shared<std::string>(Joined(next.environment));
  const Address path = TRY(push(Joined({next.path})));
  TRY(push(*process.environment));
  Address string = TRY(push(*process.arguments));
  std::vector<std::uint64_t> words = {next.arguments.size()};
  for (const auto* list : {&next.arguments, &next.environment}) {
    for (const std::string& each : *list) words.push_back(std::exchange(string, string + each.size() + 1));
    words.push_back(0);
  }
  const Address platform = TRY(push(Joined({"x86_64"})));
  const Address random = TRY(push(BytesOfWords({entropy.Next(), entropy.Next()})));
  const std::pair<int, std::uint64_t> entries[] = {{AT_MINSIGSTKSZ, 2048},
                                                   {AT_HWCAP, AnswerCpuid(1, 0).edx},
                                                   {AT_PAGESZ, kPageBytes},
                                                   {AT_CLKTCK, 100},
                                                   {AT_PHDR, program.headers},
                                                   {AT_PHENT, sizeof(Elf64_Phdr)},
                                                   {AT_PHNUM, next.program.segments.size()},
                                                   {AT_BASE, interpreter_bias},
                                                   {AT_FLAGS, 0},
                                                   {AT_ENTRY, program.bias + next.program.header.e_entry},
                                                   {AT_UID, kUserId},
                                                   {AT_EUID, kUserId},
                                                   {AT_GID, kUserId},
                                                   {AT_EGID, kUserId},
                                                   {AT_SECURE, 0},
                                                   {AT_RANDOM, random},
                                                   {AT_HWCAP2, 0},
                                                   {AT_EXECFN, path},
                                                   {AT_PLATFORM, platform},
                                                   {AT_NULL, 0}};
  const std::size_t vector_at = BytesOfWords(words).size();
  for (const auto& [type, value] : entries) words.insert(words.end(), {static_cast<std::uint64_t>(type), value});
  process.auxiliary_vector = std::make_shared<std::string>(BytesOfWords(words).substr(vector_at));
  return push(BytesOfWords(words), 16);
}

Result<> Load(const ProgramToLoad& next) {
  AddressSpace& space = ThisSpace();
  space.Clear();
  const bool runs_stack = std::ranges::any_of(next.program.segments, [](const Elf64_Phdr& segment) {
    return segment.p_type == PT_GNU_STACK && (segment.p_flags & PF_X) != 0;
  });
  space.stack_bottom -= kPageBytes;
  space.Map(space.stack_bottom,
            {.end = kStackTop, .protection = PROT_READ | PROT_WRITE | (runs_stack ? PROT_EXEC : 0)});
  GrowStack();
  const Loaded program = TRY(Map(next.program));
  const Loaded interpreter = next.interpreter ? TRY(Map(*next.interpreter)) : Loaded();
  space.break_begin = space.break_end = next.program.header.e_type == ET_DYN ? kHeapOfMovableProgram : program.end;
  Registers& registers = ThisThread().registers = {};
  registers[kRsp] = TRY(FillStack(next, program, interpreter.bias));
  registers.rip = next.interpreter ? interpreter.bias + next.interpreter->header.e_entry
                                   : program.bias + next.program.header.e_entry;
  return {};
}

}  // namespace

Result<ElfProgram> ElfProgram::Read(InodePointer file) {
  ElfProgram program{.file = file, .header = TRY(ReadAt<Elf64_Ehdr>(*file, 0))};
  const Elf64_Ehdr& header = program.header;
  if (!BytesOf(header).starts_with(ELFMAG)) return Error(ENOEXEC);
  if (header.e_machine == EM_386 || (header.e_machine == EM_X86_64 && header.e_ident[EI_CLASS] != ELFCLASS64)) {
    FailAsUnsupported("started the 32-bit program " + file->Path());
  }
  if (header.e_machine != EM_X86_64 || (header.e_type != ET_EXEC && header.e_type != ET_DYN) ||
      header.e_phentsize != sizeof(Elf64_Phdr) || header.e_phnum == 0 || header.e_phnum > kMostSegments) {
    return Error(ENOEXEC);
  }
  for (std::size_t i = 0; i < header.e_phnum; ++i) {
    const auto segment = TRY(ReadAt<Elf64_Phdr>(*file, header.e_phoff + i * sizeof(Elf64_Phdr)));
    if (segment.p_type == PT_LOAD && !IsLoadable(segment, file->contents.size())) return Error(ENOEXEC);
    if (segment.p_type == PT_INTERP) {
      program.interpreter = file->contents.Read(segment.p_offset, std::min(segment.p_filesz, kPageBytes)).c_str();
    }
    program.segments.push_back(segment);
  }
  // Its descriptor follows its headers.
  if (ReadAt<std::uint64_t>(*file, header.e_phoff + header.e_phnum * sizeof(Elf64_Phdr)) == abi::kDescriptorMagic) {
    FailTest(Text(file->Path(),
                  " was linked by `tine c++`, so a command cannot start it; run it as the list's program, or build it "
                  "with a plain compiler"));
  }
  return program;
}

void LoadNextProgram() {
  const std::shared_ptr<ProgramToLoad> next = std::move(ThisProcess().next_program);
  if (!Load(*next)) RaiseFault(SIGSEGV, SI_KERNEL, 0);
  if (IsDebugged()) NoteProgramLoaded();
}

void GrowStack() {
  constexpr std::uint64_t kLeastStackBytes = 256 << 10;
  AddressSpace& space = ThisSpace();
  const Address bottom =
      kStackTop - PageStart(std::clamp(ThisProcess().limits[RLIMIT_STACK].rlim_cur, kLeastStackBytes, kMostStackBytes));
  if (const Address unused = std::min(bottom, PageStart(BottomOfUsedStack())); unused > space.stack_bottom)
    space.Unmap(std::exchange(space.stack_bottom, unused), unused);
  const Region* const stack = space.Find(space.stack_bottom);
  if (stack == nullptr || !space.IsFree(bottom, space.stack_bottom)) return;
  space.Map(bottom, {.end = space.stack_bottom, .protection = stack->protection});
  space.stack_bottom = bottom;
}

}  // namespace tine::kernel
