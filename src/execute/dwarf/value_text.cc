#include "execute/dwarf/value_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/quoted.h"
#include "execute/dwarf/sequence.h"
#include "execute/program/symbols.h"

namespace tine {
namespace {

using Kind = Type::Kind;
using Wide = unsigned __int128;

constexpr std::size_t kMostTextBytes = 64 << 10;
constexpr std::size_t kBytesPerRow = 16;

Result<Bytes> Read(const ReadMemory& memory, abi::Address address, std::uint64_t size_bytes) {
  Bytes bytes(size_bytes);
  if (!bytes.empty()) TRY(memory(address, bytes));
  return bytes;
}

Result<std::string> HexDump(abi::Range range, const ReadMemory& memory) {
  const Bytes bytes = TRY(Read(memory, range.begin, std::min(range.size(), kMostTextBytes / 4)));
  std::vector<std::string> rows;
  for (std::size_t at = 0; at < bytes.size(); at += kBytesPerRow) {
    const ByteView row = ByteView(bytes).subspan(at, std::min(kBytesPerRow, bytes.size() - at));
    rows.push_back(fmt::format("{:#x}: {:02x}", range.begin + at, fmt::join(row, " ")));
  }
  if (bytes.size() < range.size()) rows.emplace_back("...");
  return fmt::to_string(fmt::join(rows, "\n"));
}

template <class T>
std::string FloatText(Wide bits) {
  T value;
  std::memcpy(&value, &bits, sizeof value);
  return fmt::to_string(value);
}

std::string ScalarText(const Type& type, Wide value, unsigned bits) {
  const auto with_sign = static_cast<__int128>(value << (128 - bits)) >> (128 - bits);
  switch (type.kind()) {
    case Kind::kBool:
      return value <= 1 ? fmt::to_string(value == 1) : fmt::format("{}", value);
    case Kind::kChar:
      return fmt::format("{} {:?}", with_sign, static_cast<char>(value));
    case Kind::kSigned:
      return fmt::format("{}", with_sign);
    case Kind::kUnsigned:
      return fmt::format("{}", value);
    case Kind::kEnum: {
      const bool is_signed = !type.Inner() || type.Inner()->kind() != Kind::kUnsigned;
      return type.EnumeratorFor(value, bits)
          .value_or(is_signed ? fmt::format("{}", with_sign) : fmt::format("{}", value));
    }
    case Kind::kFloat:
      if (bits == 32) return FloatText<float>(value);
      if (bits == 64) return FloatText<double>(value);
      if (type.name() == "long double") return FloatText<long double>(value);
      [[fallthrough]];
    default:
      return fmt::format("{:#x}", value);
  }
}

class ValueWriter {
 public:
  explicit ValueWriter(const ReadMemory& memory) : memory_(memory) {}

  Result<> Write(const Type& type, abi::Address address, int depth) {
    if (depth > Type::kMaxDepth) return Add("...");
    if (const auto elements = TRY(ElementsOf(type, address, memory_))) {
      const Result<> written = WriteElements(*elements, type.kind() == Kind::kArray, depth);
      // A container that was never constructed, or has been overwritten, is still worth seeing.
      if (written || written.error().kind > ErrorKind::kNotFound || type.kind() == Kind::kArray) return written;
      return Add(fmt::format("<{} elements at {:#x}, which cannot be read>", elements->count, elements->begin));
    }
    if (type.kind() == Kind::kRecord) return WriteMembers(type, address, depth);
    if (type.is_reference()) text_ += '@';  // As in gdb. Its address must not pass for its value.
    return WriteScalar(type, address, 0, type.size_bytes() * 8);
  }

  std::string text() && { return std::move(text_); }

 private:
  Result<> Add(std::string_view text) {
    text_ += text;
    return {};
  }

  Result<> WriteList(std::uint64_t count, const std::function<Result<>(std::uint64_t)>& write_item) {
    text_ += '{';
    for (std::uint64_t i = 0; i < count; ++i) {
      if (i != 0) text_ += ", ";
      if (text_.size() > kMostTextBytes) return Add("...}");
      TRY(write_item(i));
    }
    return Add("}");
  }

  Result<> WriteElements(const Sequence& elements, bool padded, int depth) {
    if (elements.element.kind() != Kind::kChar) {
      return WriteList(elements.count,
                       [&](std::uint64_t i) { return Write(elements.element, elements.AddressOf(i), depth + 1); });
    }
    const Bytes bytes = TRY(Read(memory_, elements.begin, std::min(elements.count, kMostTextBytes)));
    std::string_view text = AsText(bytes);
    if (padded) text = text.substr(0, text.find_last_not_of('\0') + 1);
    return Add(Quoted(text) + (bytes.size() < elements.count ? "..." : ""));
  }

  Result<> WriteMembers(const Type& record, abi::Address address, int depth) {
    if (!record.is_complete()) return Add(fmt::format("<{}, whose layout is not known>", Printable(record.name())));
    const std::vector<Type::Member> members = record.Members();
    return WriteList(members.size(), [&](std::uint64_t i) {
      const auto& [name, type, offset_bytes, first_bit, bits, owner, opaque] = members[i];
      if (opaque) return Add(fmt::format("<base {}, which is not shown>", Printable(name)));
      if (owner != record.name() && std::ranges::count(members, name, &Type::Member::name) > 1) {
        text_ += Printable(owner) + "::";
      }
      text_ += Printable(name) + " = ";
      return bits == 0 ? Write(type, address + offset_bytes, depth + 1)
                       : WriteScalar(type, address + offset_bytes, first_bit, bits);
    });
  }

  Result<> WriteScalar(const Type& type, abi::Address address, unsigned first_bit, std::uint64_t bits) {
    if (bits == 0 || bits > 128 - first_bit) return Add(fmt::format("<{} bytes>", bits / 8));
    Wide value = 0;
    TRY(memory_(address, {reinterpret_cast<std::uint8_t*>(&value), (first_bit + bits + 7) / 8}));
    return Add(ScalarText(type, value >> first_bit << (128 - bits) >> (128 - bits), bits));
  }

  const ReadMemory& memory_;
  std::string text_;
};

}  // namespace

Result<std::string> FormatValue(const Place& place, const ReadMemory& memory) {
  if (!place.type) return HexDump(place.range, memory);
  ValueWriter writer(memory);
  TRY(writer.Write(*place.type, place.range.begin, 0));
  return std::move(writer).text();
}

}  // namespace tine
