// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/stream_parts.h"

#include <cstddef>
#include <fstream>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"

namespace tine::guest {
namespace {

// What the Itanium C++ ABI puts before the functions in a vtable.
struct VtableHeader {
  std::ptrdiff_t virtual_base_offset;
  std::ptrdiff_t offset_to_top;
  const std::type_info* type;  // Null with -fno-rtti.
};

// Null if the word at `object` cannot point to a vtable.
const VtableHeader* VtableHeaderOf(Address object) {
  const Address functions = *reinterpret_cast<const Address*>(object);
  const Range constants = Constants();
  if (!constants.Contains(functions) || !constants.Contains(functions - sizeof(VtableHeader))) return nullptr;
  return reinterpret_cast<const VtableHeader*>(functions) - 1;
}

// The virtual base of the istream or ostream at `stream`, if there is one there and it uses `buffer`.
const std::ios* IosOf(Address stream, const std::filebuf* buffer) {
  constexpr std::ptrdiff_t kMostOffsetBytes = 1 << 20;
  const VtableHeader* header = VtableHeaderOf(stream);
  if (header == nullptr) return nullptr;
  const std::ptrdiff_t offset = header->virtual_base_offset;
  if (offset <= 0 || offset > kMostOffsetBytes || header->offset_to_top > 0) return nullptr;
  const VtableHeader* base = VtableHeaderOf(stream + offset);
  if (base == nullptr || base->type != header->type || offset + base->offset_to_top != header->offset_to_top) {
    return nullptr;
  }
  const auto* ios = reinterpret_cast<const std::ios*>(stream + offset);
  const bool is_sound = ios->_M_tie == nullptr || IsVariable(AddressOf(ios->_M_tie));
  return is_sound && ios->_M_streambuf == buffer ? ios : nullptr;
}

}  // namespace

StreamParts PartsOfStream(const std::filebuf* buffer) {
  constexpr std::size_t kOstreamBytes = sizeof(std::ostream) - sizeof(std::ios);
  constexpr std::size_t kIstreamBytes = sizeof(std::istream) - sizeof(std::ios);
  const Address begin = AddressOf(buffer);
  StreamParts parts = {Range{begin, begin + sizeof(std::filebuf)}};

  // In an ofstream or fstream the filebuf follows an ostream, and in an ifstream an istream.
  const std::ios* ios = IosOf(begin - kOstreamBytes, buffer);
  if (ios != nullptr) {
    parts[0].begin -= kOstreamBytes;
  } else {
    ios = IosOf(begin - kIstreamBytes, buffer);
  }
  if (ios == nullptr) return parts;
  parts[kIosPart] = {AddressOf(ios), AddressOf(ios) + sizeof(std::ios)};

  if (const Address input = IstreamOf(ios)) parts[2] = {input, input + kIstreamBytes};
  return parts;
}

Address IstreamOf(const std::ios_base* stream) {
  const VtableHeader* header = VtableHeaderOf(AddressOf(stream));
  if (header == nullptr || header->type == nullptr || header->offset_to_top > 0) return 0;
  const Address top = AddressOf(stream) + header->offset_to_top;
  const VtableHeader* whole = IsVariable(top) ? VtableHeaderOf(top) : nullptr;
  if (whole == nullptr || whole->type != header->type) return 0;
  if (const void* input = dynamic_cast<const std::istream*>(stream)) return AddressOf(input);
  return AddressOf(dynamic_cast<const std::wistream*>(stream));
}

}  // namespace tine::guest
