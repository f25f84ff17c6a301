#include "toolchain/kernel/process/core_dump.h"

#include <elf.h>
#include <sys/procfs.h>
#include <sys/user.h>
#include <cstring>
#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/memory/file_mappings.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {
namespace {

constexpr SignalSet kDumping =
    SetOf(SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS);
// Each page must be read to tell whether it was ever used.
constexpr std::uint64_t kMostDumpedBytes = 32 * kGiB;

std::string Note(std::uint32_t type, std::string_view bytes) {
  constexpr std::string_view kOwner("CORE\0\0\0\0", 8);
  const Elf64_Nhdr header = {.n_namesz = 5, .n_descsz = static_cast<std::uint32_t>(bytes.size()), .n_type = type};
  return Text(BytesOf(header), kOwner, bytes, std::string(-bytes.size() % 4, '\0'));
}

// Without the flags, of which some are undefined.
std::string NoteOfThread(const Thread& thread, int signal) {
  const Registers& r = thread.registers;
  const user_regs_struct general = {r[kR15], r[kR14], r[kR13], r[kR12], r[kRbp], r[kRbx],         r[kR11], r[kR10],
                                    r[kR9],  r[kR8],  r[kRax], r[kRcx], r[kRdx], r[kRsi],         r[kRdi], ~0ULL,
                                    r.rip,   0x33,    0x202,   r[kRsp], 0x2b,    r.thread_pointer};
  elf_prstatus status;
  std::memset(&status, 0, sizeof status);
  status.pr_info.si_signo = status.pr_cursig = static_cast<short>(signal);
  status.pr_pid = thread.id;
  std::memcpy(&status.pr_reg, &general, sizeof general);
  return Note(NT_PRSTATUS, BytesOf(status));
}

std::string Notes(int signal) {
  std::string notes = NoteOfThread(ThisThread(), signal);
  for (const Thread* thread : ThisProcess().threads) {
    if (thread != this_thread) notes += NoteOfThread(*thread, signal);
  }
  std::uint64_t count = 0;
  std::string places, names;
  for (const auto& [begin, region] : ThisSpace().regions()) {
    if (!region.file) continue;
    ++count;
    places += BytesOf(std::array{begin, region.end, region.offset / kPageBytes});
    names += region.file->Path() + '\0';
  }
  notes += Note(NT_FILE, Text(BytesOf(std::array{count, kPageBytes}), places, names));
  return ThisProcess().auxiliary_vector ? notes + Note(NT_AUXV, *ThisProcess().auxiliary_vector) : notes;
}

// Their offsets are not set. As on Linux, what can be read from a file is left out.
std::vector<Elf64_Phdr> Loads() {
  std::vector<Elf64_Phdr> loads;
  for (const auto& [begin, region] : ThisSpace().regions()) {
    const bool is_nameless = region.is_shared && region.file->links == 0;
    if (!region.Allows(PROT_READ) || !(region.MayHaveOwnPages() || is_nameless)) continue;
    const Address first = region.end == kStackTop ? std::max(begin, PageStart(BottomOfUsedStack())) : begin;
    loads.push_back({.p_type = PT_LOAD,
                     .p_flags = PF_R | (region.Allows(PROT_WRITE) ? PF_W : 0U) | (region.Allows(PROT_EXEC) ? PF_X : 0U),
                     .p_vaddr = first,
                     .p_filesz = region.end - first,
                     .p_memsz = region.end - first,
                     .p_align = kPageBytes});
  }
  return loads;
}

std::string Headers(std::size_t count) {
  const Elf64_Ehdr header = {.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
                             .e_type = ET_CORE,
                             .e_machine = EM_X86_64,
                             .e_version = EV_CURRENT,
                             .e_phoff = sizeof header,
                             .e_ehsize = sizeof header,
                             .e_phentsize = sizeof(Elf64_Phdr),
                             .e_phnum = static_cast<std::uint16_t>(count)};
  return std::string(BytesOf(header));
}

// It stops at the limit.
Result<> Write(Contents& core, int signal, std::uint64_t limit) {
  std::vector<Elf64_Phdr> loads = Loads();
  const std::string notes = Notes(signal);
  std::string head = Headers(loads.size() + 1);
  const std::uint64_t notes_at = head.size() + (loads.size() + 1) * sizeof(Elf64_Phdr);
  head += BytesOf(Elf64_Phdr{.p_type = PT_NOTE, .p_offset = notes_at, .p_filesz = notes.size(), .p_align = 4});
  std::uint64_t size = PageEnd(notes_at + notes.size());
  for (Elf64_Phdr& load : loads) {
    load.p_offset = std::exchange(size, size + load.p_filesz);
    head += BytesOf(load);
  }
  if (size > kMostDumpedBytes) FailAsUnsupported("would dump a core of more than 32 GiB");
  head += notes;
  TRY(core.Write(0, std::string_view(head).substr(0, limit)));
  std::uint64_t written = head.size();  // Holes do not count against the limit.
  for (const Elf64_Phdr& load : loads) {
    for (std::uint64_t at = 0; at < load.p_filesz; at += kPageBytes) {
      static constexpr std::array<char, kPageBytes> kZeros{};
      const std::string_view page(reinterpret_cast<const char*>(load.p_vaddr + at), kPageBytes);
      if (page == BytesOf(kZeros)) continue;
      if ((written += kPageBytes) > limit) return {};
      TRY(core.Write(load.p_offset + at, page));
    }
  }
  return core.Resize(size);
}

}  // namespace

bool DumpCore(int signal) {
  const Process& process = ThisProcess();
  const std::uint64_t limit = std::min(process.limits[RLIMIT_CORE].rlim_cur, process.limits[RLIMIT_FSIZE].rlim_cur);
  if ((kDumping & SetOf(signal)) == 0 || limit < kPageBytes || ThisSpace().forbids_dump) return false;
  const Result<Entry> entry = Resolve(AT_FDCWD, "core", LastLink::kKept);
  if (!entry || !CheckMayChange(*entry->folder) || (entry->inode && entry->inode->is_folder())) return false;
  if (entry->inode) entry->folder->Remove(entry->name);
  const InodePointer core = Inode::Make(S_IFREG | (0600 & ~process.umask));
  std::ignore = Write(core->contents, signal, limit);
  core->NoteModified();
  entry->folder->Add(entry->name, core);
  return true;
}

}  // namespace tine::kernel
