// For wire.py, whose largest frames would take Python minutes. Bit by bit, from the definition.
#include <cstddef>
#include <cstdint>

extern "C" std::uint32_t crc32c(const std::uint8_t* bytes, std::size_t size) {
  std::uint32_t crc = UINT32_MAX;
  for (std::size_t i = 0; i < size; ++i) {
    crc ^= bytes[i];
    for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ 0x82F63B78 * (crc & 1);
  }
  return ~crc;
}
