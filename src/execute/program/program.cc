#include "execute/program/program.h"

#include <algorithm>

#include "base/memory/account.h"
#include "data/store/huge_pages.h"
#include "execute/program/clues.h"
#include "execute/program/scan.h"
#include "execute/program/stamp.h"
#include "execute/program/traps.h"

namespace tine {
namespace {

using Access = Segment::Access;

constexpr std::uint64_t RoundDown(std::uint64_t bytes) { return bytes / abi::kBlockBytes * abi::kBlockBytes; }
constexpr std::uint64_t RoundUp(std::uint64_t bytes) { return RoundDown(bytes + abi::kBlockBytes - 1); }

bool HaveCodeAt(std::span<const Segment> segments, abi::Address address) {
  return std::ranges::any_of(segments, [&](const Segment& segment) {
    return segment.access == Access::kExecute && segment.range.Contains(address);
  });
}

Result<Segment> PlaceSegment(const Elf64_Phdr& load) {
  if (!abi::kImage.Contains(load.p_vaddr) || load.p_memsz > abi::kImage.end - load.p_vaddr) {
    return FailAsForeign("a segment lies outside the addresses kept for programs");
  }
  const bool writable = (load.p_flags & PF_W) != 0;
  const bool executable = (load.p_flags & PF_X) != 0;
  if (writable && executable) return FailAsForeign("it has writable code");
  const abi::Range range = {RoundDown(load.p_vaddr), RoundUp(load.p_vaddr + load.p_memsz)};
  if (load.p_filesz > load.p_memsz || (!writable && RoundUp(load.p_vaddr + load.p_filesz) != range.end)) {
    return FailAsForeign("a segment's sizes disagree");
  }
  return Segment{range, writable ? Access::kWrite : executable ? Access::kExecute : Access::kRead};
}

Result<std::vector<Segment>> PlaceSegments(const ElfFile& elf) {
  std::vector<Segment> segments;
  for (const ElfFile::Load& load : elf.loads) {
    const Segment segment = TRY(PlaceSegment(load.header));
    if (!segments.empty() && segment.range.begin < segments.back().range.end) {
      return FailAsForeign("two segments share a block");
    }
    segments.push_back(segment);
  }
  return segments;
}

Result<abi::Descriptor> ReadDescriptor(const ElfFile& elf) {
  const ElfFile::Section* section = elf.FindSection(abi::kDescriptorSection);
  const ByteView bytes = section == nullptr ? ByteView() : section->bytes;
  // Under other rules it may have another size, but it begins the same way.
  abi::Descriptor descriptor{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), sizeof descriptor), reinterpret_cast<std::uint8_t*>(&descriptor));
  if (descriptor.magic != abi::kDescriptorMagic) return FailAsForeign("it lacks Tine's runtime");
  if (descriptor.rules_version < abi::kOldestRulesVersion) {
    return Fail(ErrorKind::kAbort,
                "the program was built for version {} of Tine's rules, and this release runs {} to {}; "
                "build it again with this version's `tine c++`. To replay or debug a saved run of it, `tine export` "
                "the run, and `tine import` it into a new TINE_HOME with the build of Tine 0.1.0 that made it "
                "(commit 04c87ab has rules 8)",
                descriptor.rules_version, abi::kOldestRulesVersion, abi::kRulesVersion);
  }
  if (descriptor.rules_version > abi::kRulesVersion) {
    return Fail(ErrorKind::kAbort,
                "the program was built for version {} of Tine's rules, and this release runs {} to {}; "
                "use the later release, or build it again with this version's `tine c++`",
                descriptor.rules_version, abi::kOldestRulesVersion, abi::kRulesVersion);
  }
  return descriptor;
}

struct CheckedFile {
  ElfFile elf;
  abi::Descriptor descriptor;
  std::vector<Segment> segments;  // As yet without bytes.
};

Result<CheckedFile> CheckFile(ElfFile elf) {
  TRY(CheckStamp(elf));
  const abi::Descriptor descriptor = TRY(ReadDescriptor(elf));
  std::vector<Segment> segments = TRY(PlaceSegments(elf));
  for (const auto entry : {descriptor.start_root, descriptor.start_child, descriptor.on_syscall, descriptor.on_fault}) {
    if (!HaveCodeAt(segments, entry)) return FailAsForeign("an entry point is not in its code");
  }
  return CheckedFile{std::move(elf), descriptor, std::move(segments)};
}

// A program of rules 10 has no list of traps. Its runs must replay, so what this finds in one must never change.
Result<> ScanOldProgram(const ElfFile& elf, const abi::Descriptor& descriptor, const ElfFile::Load& load,
                        MutableByteView code, const std::stop_token& stop) {
  TRY(MakeRoom(kScanBytesPerByte * code.size()));
  CodeClues clues = CluesIn(
      elf, std::array{descriptor.start_root, descriptor.start_child, descriptor.on_syscall, descriptor.on_fault});
  clues.base = load.header.p_vaddr;
  if (const ElfFile::Section* section = elf.FindSection(kLabelsSection)) {
    const auto labels = ElementsOf<std::uint32_t>(section->bytes);
    clues.labels.assign(labels.begin(), labels.end());
  }
  return PatchCode(load.bytes, code, std::move(clues), stop);
}

bool IsNeededToRun(const ElfFile::Section& section) {
  return (section.header.sh_flags & SHF_ALLOC) != 0 || !section.name.starts_with(".debug_") ||
         section.name.starts_with(".debug_line");
}

// What is loaded is held as it was and as it runs, and each symbol in two tables besides the file's.
std::uint64_t MemoryBytesToRun(const ElfFile& elf) {
  std::uint64_t bytes = 0;
  for (const ElfFile::Load& load : elf.loads) bytes += 2 * load.header.p_filesz;
  for (const ElfFile::Section& section : elf.sections) {
    const Elf64_Shdr& header = section.header;
    if ((header.sh_flags & SHF_ALLOC) != 0 || header.sh_type == SHT_NOBITS || !IsNeededToRun(section)) continue;
    bytes += header.sh_size;
    if (header.sh_type == SHT_SYMTAB) bytes += header.sh_size / sizeof(Elf64_Sym) * 2 * sizeof(ElfFile::Symbol);
  }
  return bytes;
}

// Holds the ranges of a file that have been read. Large ones stay off the heap, because the memory budget keeps room
// for the heap's largest allocation to double, and these never grow.
class FileRanges {
 public:
  Result<ByteView> Read(const Program::Source& source, std::uint64_t offset, std::uint64_t size) {
    if (size <= kMostBytesPerRead) return small_.emplace_back(TRY(source.read(offset, size)));
    const Fd& file = files_.emplace_back(TRY(Fd::InMemory("tine-elf", size)));
    for (std::uint64_t done = 0; done < size; done += kMostBytesPerRead) {
      const Bytes part = TRY(source.read(offset + done, std::min(kMostBytesPerRead, size - done)));
      charge_.Resize(large_bytes_ += part.size());
      TRY(file.WriteAt(done, part));
    }
    return large_.emplace_back(TRY(Mapping::Of(file, size))).bytes();
  }

 private:
  static constexpr std::uint64_t kMostBytesPerRead = 2 << 20;

  std::vector<Bytes> small_;
  std::uint64_t large_bytes_ = 0;
  ledger::Charge charge_{ledger::CurrentTag()};
  std::vector<Fd> files_;  // Kept open, so that their memory can be measured from outside.
  std::vector<Mapping> large_;
};

}  // namespace

Result<abi::Descriptor> Program::Check(ByteView file) { return TRY(CheckFile(TRY(ElfFile::Parse(file)))).descriptor; }

Result<std::shared_ptr<const Program>> Program::Load(Bytes file, const std::stop_token& stop) {
  ElfFile elf = TRY(ElfFile::Parse(file));
  std::vector<Bytes> pieces;
  pieces.push_back(std::move(file));
  std::optional<Scan> scan;
  return Build(std::move(pieces), std::move(elf), scan, stop);
}

Result<std::shared_ptr<const Program>> Program::LoadToRun(Source& source, const std::stop_token& stop) {
  const auto loaded = std::make_shared<std::pair<FileRanges, std::shared_ptr<const Program>>>();
  const ElfFile::Read read = [&](std::uint64_t offset, std::uint64_t size) {
    return loaded->first.Read(source, offset, size);
  };
  ElfFile elf = TRY(ElfFile::ParseHeaders(source.file_bytes, read));
  TRY(source.admit(MemoryBytesToRun(elf)));
  TRY(elf.ReadContents(read, IsNeededToRun));
  const auto strings = std::ranges::find(elf.sections, ".debug_str", &ElfFile::Section::name);
  if (strings != elf.sections.end() && SourceLines::NeedsDebugStr(elf)) TRY(elf.ReadSection(read, *strings));
  loaded->second = TRY(Build({}, std::move(elf), source.scan, stop));
  return std::shared_ptr<const Program>(loaded, loaded->second.get());
}

Result<std::shared_ptr<const Program>> Program::Build(std::vector<Bytes> pieces, ElfFile elf, std::optional<Scan>& scan,
                                                      const std::stop_token& stop) {
  CheckedFile checked = TRY(CheckFile(std::move(elf)));
  std::shared_ptr<Program> program(new Program(std::move(pieces), std::move(checked.elf)));
  program->descriptor_ = checked.descriptor;
  program->segments_ = std::move(checked.segments);
  TRY(program->BuildImage(scan, stop));
  return program;
}

Program::Program(std::vector<Bytes> pieces, ElfFile elf)
    : pieces_(std::move(pieces)), elf_(std::move(elf)), symbols_(elf_), lines_(elf_) {}

Result<> Program::BuildImage(std::optional<Scan>& scan, const std::stop_token& stop) {
  std::uint64_t size_bytes = 0;
  for (std::size_t i = 0; i < segments_.size(); ++i) {
    segments_[i].image_offset = size_bytes;
    size_bytes += RoundUp(elf_.loads[i].header.p_vaddr % abi::kBlockBytes + elf_.loads[i].bytes.size());
  }
  TRY(MakeRoom(size_bytes));
  image_charge_.Resize(size_bytes);
  const Fd writable = TRY(Fd::InMemory("tine-program", size_bytes));
  image_ = TRY(writable.ReopenReadOnly());
  image_bytes_ = TRY(Mapping::Aligned(writable, size_bytes, HugePages::kBytes));
  // A model runs through all its code in each cycle. The first huge page has only constants and libraries, so it is not
  // worth asking for alone. See journal/whole-night.md.
  if (const std::uint64_t pages = size_bytes / HugePages::kBytes; pages > 1) {
    HugePages().TryFill(image_bytes_.bytes().first(pages * HugePages::kBytes));
  }

  const ElfFile::Section* traps = elf_.FindSection(kTrapsSection);
  const bool must_scan = traps == nullptr && !scan;
  if (must_scan) scan.emplace();
  for (std::size_t i = 0; i < segments_.size(); ++i) {
    Segment& segment = segments_[i];
    const auto& [header, original] = elf_.loads[i];
    const std::uint64_t lead_bytes = header.p_vaddr - segment.range.begin;
    TRY(writable.WriteAt(segment.image_offset + lead_bytes, original));
    const MutableByteView bytes = image_bytes_.bytes().subspan(segment.image_offset, lead_bytes + original.size());
    if (segment.access == Access::kExecute) {
      const MutableByteView code = bytes.subspan(lead_bytes);
      if (traps != nullptr) TRY(ApplyTraps(*traps, header.p_vaddr, code));
      if (must_scan) TRY(ScanOldProgram(elf_, descriptor_, elf_.loads[i], code, stop));
      for (std::size_t at = 0; must_scan && at < code.size(); ++at) {
        if (code[at] != original[at]) scan->emplace_back(segment.image_offset + lead_bytes + at, code[at]);
      }
    }
    segment.bytes = bytes;
  }
  if (traps != nullptr || must_scan) return {};
  for (const auto& [offset, byte] : *scan) {
    if (offset >= size_bytes) return Fail(ErrorKind::kUnavailable, "the scan that this node kept is another program's");
    image_bytes_.bytes()[offset] = byte;
  }
  return {};
}

bool Program::IsCode(abi::Address address) const { return HaveCodeAt(segments_, address); }

Instruction Program::InstructionAt(abi::Address address) const {
  Instruction instruction = Instruction::Decode(OriginalAt(address));
  if (!instruction.runs_natively()) return instruction;
  const auto segment = std::ranges::find_if(segments_, [&](const Segment& s) { return s.range.Contains(address); });
  const std::uint8_t first_byte = segment->bytes[address - segment->range.begin];
  if (first_byte == kOverlapTrapByte) instruction.kind = Instruction::Kind::kOverlapping;
  if (first_byte != kTrapByte) return instruction;
  const bool reads_conditions = instruction.conditions == Instruction::Conditions::kRead;
  instruction.kind = reads_conditions ? Instruction::Kind::kStoreX87Status : Instruction::Kind::kUndefinedFlags;
  return instruction;
}

std::string Program::DescribeCode(abi::Address address) const {
  if (abi::kMonitor.Contains(address)) return "in Tine's runtime";
  const std::optional<Symbol> function = SymbolAt(address);
  const std::string place = lines_.Find(address).value_or(fmt::format("{:#x}", address));
  return function ? fmt::format("in {} at {}", function->name, place) : "at " + place;
}

}  // namespace tine
