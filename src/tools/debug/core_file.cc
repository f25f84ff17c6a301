#include "tools/debug/core_file.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/procfs.h>
#include <sys/user.h>

#include <csignal>
#include <cstring>

namespace tine {
namespace {

void AddNote(Bytes& notes, std::string_view owner, std::uint32_t type, ByteView contents) {
  const auto pad = [&notes] { notes.resize((notes.size() + 3) / 4 * 4); };
  Append(notes, BytesOf(Elf64_Nhdr{.n_namesz = static_cast<Elf64_Word>(owner.size() + 1),
                                   .n_descsz = static_cast<Elf64_Word>(contents.size()),
                                   .n_type = type}));
  Append(notes, AsBytes(owner));
  notes.push_back(0);
  pad();
  Append(notes, contents);
  pad();
}

Bytes NotesOf(const Debuggee& debuggee) {
  const monitor::Registers& r = debuggee.tracer().registers();
  const user_regs_struct general = {.r15 = r[REG_R15],
                                    .r14 = r[REG_R14],
                                    .r13 = r[REG_R13],
                                    .r12 = r[REG_R12],
                                    .rbp = r[REG_RBP],
                                    .rbx = r[REG_RBX],
                                    .r11 = r[REG_R11],
                                    .r10 = r[REG_R10],
                                    .r9 = r[REG_R9],
                                    .r8 = r[REG_R8],
                                    .rax = r[REG_RAX],
                                    .rcx = r[REG_RCX],
                                    .rdx = r[REG_RDX],
                                    .rsi = r[REG_RSI],
                                    .rdi = r[REG_RDI],
                                    .rip = r[REG_RIP],
                                    .eflags = r[REG_EFL],
                                    .rsp = r[REG_RSP],
                                    .fs_base = debuggee.thread_pointer(),
                                    .gs_base = abi::kMarksOffset};
  elf_prstatus status;
  std::memset(&status, 0, sizeof status);
  status.pr_pid = 1;
  std::memcpy(&status.pr_reg, &general, sizeof general);

  // An XSAVE area as far as AVX, which says that it has no more.
  constexpr std::size_t kXsaveBytes = 832;
  constexpr std::size_t kFeaturesOffset = 464;
  constexpr std::uint64_t kX87SseAndAvx = 0b111;
  Bytes vectors = ToBytes(ByteView(debuggee.tracer().vector_state().bytes).first(kXsaveBytes));
  std::ranges::copy(BytesOf(kX87SseAndAvx), &vectors[kFeaturesOffset]);

  Bytes notes;
  AddNote(notes, "CORE", NT_PRSTATUS, {reinterpret_cast<const std::uint8_t*>(&status), sizeof status});
  AddNote(notes, "CORE", NT_FPREGSET, ByteView(vectors).first(sizeof(user_fpregs_struct)));
  AddNote(notes, "LINUX", NT_X86_XSTATE, vectors);
  return notes;
}

Elf64_Ehdr HeaderFor(std::uint64_t table_offset, std::size_t segment_count) {
  return {.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
          .e_type = ET_CORE,
          .e_machine = EM_X86_64,
          .e_version = EV_CURRENT,
          .e_phoff = table_offset,
          .e_ehsize = sizeof(Elf64_Ehdr),
          .e_phentsize = sizeof(Elf64_Phdr),
          .e_phnum = static_cast<Elf64_Half>(segment_count)};
}

// The table of segments comes last.
class CoreWriter {
 public:
  explicit CoreWriter(Fd file) : file_(std::move(file)) {}

  Result<> AddNotes(ByteView notes) {
    segments_.push_back({.p_type = PT_NOTE, .p_offset = end_, .p_filesz = notes.size(), .p_align = 4});
    return Write(notes);
  }
  // From here on memory is zeros, until Add or End.
  void Begin(abi::Address address) {
    segments_.push_back(
        {.p_type = PT_LOAD, .p_flags = PF_R | PF_W, .p_offset = end_, .p_vaddr = address, .p_align = 1});
  }
  Result<> Add(abi::Address address, ByteView bytes) {
    if (address != segments_.back().p_vaddr + segments_.back().p_filesz) {
      End(address);
      Begin(address);
    }
    segments_.back().p_filesz += bytes.size();
    return Write(bytes);
  }
  void End(abi::Address address) { segments_.back().p_memsz = address - segments_.back().p_vaddr; }

  Result<> Finish() {
    if (segments_.size() >= PN_XNUM) {
      return Fail(ErrorKind::kBadInput, "the task's memory is in more than {} pieces; `tine export` saves the run",
                  PN_XNUM - 1);
    }
    TRY(file_.WriteAt(0, BytesOf(HeaderFor(end_, segments_.size()))));
    for (const Elf64_Phdr& segment : segments_) TRY(Write(BytesOf(segment)));
    return {};
  }

 private:
  Result<> Write(ByteView bytes) { return file_.WriteAt(std::exchange(end_, end_ + bytes.size()), bytes); }

  Fd file_;
  std::uint64_t end_ = sizeof(Elf64_Ehdr);
  std::vector<Elf64_Phdr> segments_;
};

Result<> AddRegion(const Debuggee& debuggee, const Inspector::Region& region, CoreWriter& core) {
  core.Begin(region.range.begin);
  for (const BlockIndex block : region.blocks) {
    const Bytes bytes = TRY(debuggee.ReadBlock(block));
    // What a core leaves out is read from the program's file, if that has it.
    const bool is_needed = abi::kImage.Contains(StartOf(block)) || std::ranges::any_of(bytes, std::identity());
    if (is_needed) TRY(core.Add(StartOf(block), bytes));
  }
  core.End(region.range.end);
  return {};
}

}  // namespace

Result<std::filesystem::path> WriteCoreFile(const Debuggee& debuggee, const std::filesystem::path& path) {
  const auto create = [](const std::filesystem::path& name) {
    return Fd::Open(name, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  };
  CoreWriter core(TRY(create(path)));
  TRY(core.AddNotes(NotesOf(debuggee)));
  for (const Inspector::Region& region : TRY(debuggee.ListRegions())) TRY(AddRegion(debuggee, region, core));
  TRY(core.Finish());

  std::filesystem::path program = path.native() + ".program";
  TRY(TRY(create(program)).WriteAt(0, debuggee.program().elf().file));
  return program;
}

}  // namespace tine
