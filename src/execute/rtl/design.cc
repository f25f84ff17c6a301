#include "execute/rtl/design.h"

#include <fcntl.h>
#include <unistd.h>
#include <zstd.h>

#include "abi/simulator.h"
#include "base/codec.h"
#include "base/fd.h"
#include "execute/rtl/blocks.h"
#include "execute/rtl/older_design.h"

namespace tine {
namespace {

constexpr std::string_view kSection = ".debug_tine_design";
constexpr std::uint64_t kMostDesignBytes = 1 << 30;

template <class T>
MutableByteView RoomOf(std::span<T> values) {
  return {reinterpret_cast<std::uint8_t*>(values.data()), values.size_bytes()};
}

}  // namespace

bool RtlVariable::Valid() const {
  constexpr std::size_t kMostDimensions = 64;
  return words.size() <= kMostDimensions && bits > 0 && bits <= kMostBits && (kind != Kind::kReal || bits == 64) &&
         offset < abi::kMemoryLimit && std::ranges::is_sorted(words, {}, &Dimension::position) &&
         std::ranges::all_of(
             words,
             [&](const Dimension& each) {
               return each.position <= name.size() && each.count > 0 &&
                      each.stride_bytes < abi::kMemoryLimit / each.count;
             });
}

bool RtlModel::Valid() const {
  const auto is_listed = [&](const RtlVariable& variable) { return variable.assignments < assignments.size(); };
  const auto has_value = [&](const RtlVariable& signal) {
    return signal.words.empty() && signal.kind <= RtlVariable::Kind::kReal &&
           signal.offset + BytesForBits(signal.bits) <= trace.values_bytes;
  };
  return std::ranges::all_of(assembled, has_value) && std::ranges::all_of(assembled, is_listed) &&
         std::ranges::all_of(trace.signals, has_value) && std::ranges::all_of(held, is_listed) &&
         std::ranges::all_of(trace.signals, is_listed) && time_exponent >= -15 && time_exponent <= 2;
}

Result<RtlDesign> ReadDesign(const ElfFile& program) {
  const ElfFile::Section* section = program.FindSection(kSection);
  if (section == nullptr) {
    if (const std::optional<abi::Range> classes = ModelClassesOf(program); classes && classes->empty())
      return RtlDesign();
    return Fail(ErrorKind::kBadInput, "the program's RTL names were stripped with its debug information; keep {}",
                kSection);
  }
  const ByteView packed = section->bytes;
  const std::uint64_t size_bytes = ZSTD_getFrameContentSize(packed.data(), packed.size());
  Bytes encoded(size_bytes <= kMostDesignBytes ? size_bytes : 0);
  if (ZSTD_decompress(encoded.data(), encoded.size(), packed.data(), packed.size()) != encoded.size()) encoded.clear();
  RtlDesign design = TRY(Decode<RtlDesign>(encoded, "description of the program's models"));
  for (RtlModel& model : design.models) {
    if (!model.unconfirmed) ForgetGuesses(model, ForcedNamesIn(program));
    const std::string function = model.name + "___024root__trace_full_top_";
    model.has_unread_trace |=
        model.trace.signals.empty() &&
        std::ranges::any_of(program.symbols, [&](const auto& each) { return each.name.contains(function); });
  }
  PlaceBlocks(design);
  return design;
}

// The section, and new tables of the sections and their names, go at the end of the file.
Result<> AddDesign(const std::filesystem::path& program, const RtlDesign& design) {
  const Bytes encoded = Encode(design);
  Bytes added(ZSTD_compressBound(encoded.size()));
  const std::size_t packed_bytes =
      ZSTD_compress(added.data(), added.size(), encoded.data(), encoded.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(packed_bytes) != 0) return Fail(ErrorKind::kUnavailable, "{}", ZSTD_getErrorName(packed_bytes));
  added.resize(packed_bytes);

  const Fd file = TRY(Fd::Open(program, O_RDWR));
  const auto end = static_cast<std::uint64_t>(lseek(file.get(), 0, SEEK_END));
  Elf64_Ehdr header;
  TRY(file.ReadAt(0, RoomOf(std::span(&header, 1))));
  std::vector<Elf64_Shdr> sections(header.e_shnum);
  TRY(file.ReadAt(header.e_shoff, RoomOf(std::span(sections))));
  Bytes names(sections[header.e_shstrndx].sh_size);
  TRY(file.ReadAt(sections[header.e_shstrndx].sh_offset, names));

  sections.push_back({.sh_name = static_cast<Elf64_Word>(names.size()),
                      .sh_type = SHT_PROGBITS,
                      .sh_offset = end,
                      .sh_size = packed_bytes,
                      .sh_addralign = 1});
  Append(names, AsBytes(kSection));
  names.push_back(0);
  sections[header.e_shstrndx].sh_offset = end + added.size();
  sections[header.e_shstrndx].sh_size = names.size();
  Append(added, names);
  while ((end + added.size()) % alignof(Elf64_Shdr) != 0) added.push_back(0);
  header.e_shoff = end + added.size();
  header.e_shnum = sections.size();
  Append(added, RoomOf(std::span(sections)));
  TRY(file.WriteAt(end, added));
  return file.WriteAt(0, BytesOf(header));
}

std::optional<abi::Address> AddressOfSymbol(const ElfFile& program, std::string_view name) {
  const auto symbol = std::ranges::find(program.symbols, name, &ElfFile::Symbol::name);
  return symbol == program.symbols.end() ? std::nullopt : std::optional(symbol->address);
}

std::optional<abi::Range> ModelClassesOf(const ElfFile& program) {
  const ByteView bytes = program.LoadedAt(AddressOfSymbol(program, abi::kModelsSymbol).value_or(0));
  if (bytes.size() < sizeof(abi::Range)) return std::nullopt;
  return ElementsOf<abi::Range>(bytes.first(sizeof(abi::Range)))[0];
}

std::uint32_t BytesForBits(std::uint32_t bits) {
  return bits <= 64 ? std::bit_ceil((bits + 7) / 8) : (bits + 31) / 32 * 4;
}

}  // namespace tine
