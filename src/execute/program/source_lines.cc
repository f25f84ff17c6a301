#include "execute/program/source_lines.h"

#include <dwarf.h>

#include <algorithm>

#include "execute/program/symbols.h"

namespace tine {
namespace {

// Past its end, it reads zeros.
class Cursor {
 public:
  explicit Cursor(ByteView bytes) : rest_(bytes) {}

  ByteView rest() const { return rest_; }
  bool empty() const { return rest_.empty(); }

  ByteView Take(std::uint64_t size) {
    const ByteView taken = rest_.first(std::min(size, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }
  std::uint64_t Fixed(std::size_t size) {
    std::uint64_t value = 0;
    const ByteView bytes = Take(size);
    for (std::size_t i = bytes.size(); i-- > 0;) value = value << 8 | bytes[i];
    return value;
  }
  // LEB128.
  std::uint64_t Number(bool is_signed = false) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const std::uint64_t byte = Fixed(1);
      value |= (byte & 0x7f) << shift;
      if ((byte & 0x80) != 0) continue;
      return is_signed && (byte & 0x40) != 0 && shift + 7 < 64 ? value | ~0ULL << (shift + 7) : value;
    }
    return value;
  }
  std::string_view String() {
    const std::string_view text = AsText(Take(AsText(rest_).find('\0')));
    Take(1);
    return text;
  }

 private:
  ByteView rest_;
};

ByteView SectionOf(const ElfFile& elf, std::string_view name) {
  const ElfFile::Section* section = elf.FindSection(name);
  return section == nullptr || (section->header.sh_flags & SHF_COMPRESSED) != 0 ? ByteView() : section->bytes;
}

// The table of one unit, in any version of DWARF from 2 to 5.
class LineTable {
 public:
  struct Row {
    abi::Address address = 0;
    std::uint64_t file = 1;
    std::uint32_t line = 1;
  };

  // Takes it from the start of `section`.
  explicit LineTable(Cursor& section) {
    std::uint64_t size = section.Fixed(4);
    if (size == UINT32_MAX) size = section.Fixed(offset_bytes_ = 8);
    Cursor unit(section.Take(size));
    version_ = unit.Fixed(2);
    if (version_ >= 5) unit.Take(2);  // The sizes of an address and of a segment's selector.
    Cursor header(unit.Take(unit.Fixed(offset_bytes_)));
    step_bytes_ = header.Fixed(1);
    header.Take(version_ >= 4 ? 2 : 1);
    line_base_ = static_cast<std::int8_t>(header.Fixed(1));
    line_range_ = header.Fixed(1);
    first_special_ = header.Fixed(1);
    argument_counts_ = header.Take(first_special_ - 1);
    names_ = header.rest();
    if (version_ >= 2 && version_ <= 5 && line_range_ > 0) program_ = unit.rest();
  }

  // Calls `visit(row, end)` for each row that covers code, until that returns true.
  void ForEachRow(const auto& visit) const {
    Row row;
    std::optional<Row> last;
    bool is_linked = false;  // The linker gives the address 0 to code that it has dropped.
    for (Cursor program(program_); !program.empty();) {
      const std::uint64_t opcode = program.Fixed(1);
      bool ends_sequence = false;
      if (opcode == 0) {
        Cursor extended(program.Take(program.Number()));
        const std::uint64_t kind = extended.Fixed(1);
        if (kind == DW_LNE_set_address) is_linked = abi::kImage.Contains(row.address = extended.Fixed(8));
        ends_sequence = kind == DW_LNE_end_sequence;
        if (!ends_sequence) continue;
      } else if (!Obey(opcode, program, row)) {
        continue;
      }
      if (is_linked && last && last->address < row.address && visit(*last, row.address)) return;
      last = row;
      if (!ends_sequence) continue;
      row = {};
      last.reset();
      is_linked = false;
    }
  }

  bool HasPathsInDebugStr() const {
    if (version_ < 5) return false;
    Cursor names(names_);
    TakeEntries(names, UINT64_MAX);
    return TakeEntries(names, 0).first == DW_FORM_strp;
  }

  std::string_view PathOf(std::uint64_t file, const ElfFile& elf) const {
    Cursor names(names_);
    if (version_ >= 5) {
      TakeEntries(names, UINT64_MAX);  // The folders.
      auto [form, path] = TakeEntries(names, file);
      if (form == DW_FORM_string) return path.String();
      if (form != DW_FORM_line_strp && form != DW_FORM_strp) return {};
      Cursor strings(SectionOf(elf, form == DW_FORM_strp ? ".debug_str" : ".debug_line_str"));
      strings.Take(path.Fixed(offset_bytes_));
      return strings.String();
    }
    while (!names.String().empty()) continue;
    for (std::uint64_t i = 1;; ++i) {
      const std::string_view path = names.String();
      if (path.empty() || i == file) return path;
      for (int field = 0; field < 3; ++field) names.Number();
    }
  }

 private:
  // Returns whether it makes a row.
  bool Obey(std::uint64_t opcode, Cursor& program, Row& row) const {
    if (opcode >= first_special_) {
      row.address += (opcode - first_special_) / line_range_ * step_bytes_;
      row.line += line_base_ + (opcode - first_special_) % line_range_;
      return true;
    }
    if (opcode == DW_LNS_advance_pc) {
      row.address += program.Number() * step_bytes_;
    } else if (opcode == DW_LNS_const_add_pc) {
      row.address += (UINT8_MAX - first_special_) / line_range_ * step_bytes_;
    } else if (opcode == DW_LNS_fixed_advance_pc) {
      row.address += program.Fixed(2);
    } else if (opcode == DW_LNS_advance_line) {
      row.line += program.Number(/*is_signed=*/true);
    } else if (opcode == DW_LNS_set_file) {
      row.file = program.Number();
    } else if (opcode <= argument_counts_.size()) {
      for (int i = 0; i < argument_counts_[opcode - 1] && !program.empty(); ++i) program.Number();
    }
    return opcode == DW_LNS_copy;
  }

  // Takes a list of version 5, as far as the path of one entry. Returns that and its form, or the form 0.
  std::pair<std::uint64_t, Cursor> TakeEntries(Cursor& names, std::uint64_t wanted) const {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> fields(names.Fixed(1));
    for (auto& [meaning, form] : fields) meaning = names.Number(), form = names.Number();
    for (std::uint64_t i = 0, count = names.Number(); i < count && !fields.empty() && !names.empty(); ++i) {
      for (const auto& [meaning, form] : fields) {
        if (i == wanted && meaning == DW_LNCT_path) return {form, names};
        names.Take(SizeOf(form, names));
      }
    }
    return {0, names};
  }

  // Of what is left of a field, once this has taken any part whose size varies.
  std::uint64_t SizeOf(std::uint64_t form, Cursor& names) const {
    switch (form) {
      case DW_FORM_string:
        return names.String(), 0;
      case DW_FORM_udata:
        return names.Number(), 0;
      case DW_FORM_block:
        return names.Number();
      case DW_FORM_strp:
      case DW_FORM_line_strp:
        return offset_bytes_;
      case DW_FORM_data1:
        return 1;
      case DW_FORM_data2:
        return 2;
      case DW_FORM_data4:
        return 4;
      case DW_FORM_data8:
        return 8;
      case DW_FORM_data16:
        return 16;
      default:
        return UINT64_MAX;
    }
  }

  std::size_t offset_bytes_ = 4;
  std::uint64_t version_ = 0;
  std::uint64_t step_bytes_ = 0;
  std::int64_t line_base_ = 0;
  std::uint64_t line_range_ = 0;
  std::uint64_t first_special_ = 0;
  ByteView argument_counts_;
  ByteView names_;
  ByteView program_;
};

}  // namespace

bool SourceLines::NeedsDebugStr(const ElfFile& elf) {
  for (Cursor section(SectionOf(elf, ".debug_line")); !section.empty();) {
    if (LineTable(section).HasPathsInDebugStr()) return true;
  }
  return false;
}

std::optional<std::string> SourceLines::Find(abi::Address address) const {
  std::call_once(listed_, [&] {
    for (Cursor section(SectionOf(file_, ".debug_line")); !section.empty();) {
      Unit unit = {section.rest(), {.begin = abi::kImage.end}};
      LineTable(section).ForEachRow([&](const LineTable::Row& row, abi::Address end) {
        unit.code = {std::min(unit.code.begin, row.address), std::max(unit.code.end, end)};
        return false;
      });
      if (!unit.code.empty()) units_.push_back(unit);
    }
  });

  for (const Unit& unit : units_) {
    if (!unit.code.Contains(address)) continue;
    Cursor bytes(unit.bytes);
    const LineTable table(bytes);
    std::optional<LineTable::Row> found;
    table.ForEachRow([&](const LineTable::Row& row, abi::Address end) {
      if (abi::Range{row.address, end}.Contains(address)) found = row;
      return found.has_value();
    });
    if (!found) continue;
    const std::string_view path = table.PathOf(found->file, file_);
    if (path.empty() || found->line == 0) return std::nullopt;
    return fmt::format("{}:{}", Printable(path.substr(path.rfind('/') + 1)), found->line);
  }
  return std::nullopt;
}

}  // namespace tine
