#include "tools/signals/wave_reader.h"

#include <fstapi.h>

#include <unordered_map>

namespace tine {
namespace {

void AppendHex(std::string_view bits, std::string& text) {
  unsigned digit = 0;
  for (std::size_t left = bits.size(); const char bit : bits) {
    digit = 2 * digit + (bit == '1' ? 1 : 0);
    if (--left % 4 == 0) text += "0123456789abcdef"[std::exchange(digit, 0)];
  }
}

struct ChangeLists {
  struct List {
    bool is_real = false;
    std::string text;
  };

  void Add(std::uint64_t time, fstHandle code, std::string_view value) {
    // A file's first block begins with every signal unknown.
    if (bytes > most_bytes || value.starts_with('x')) return;
    List& list = by_code[code];
    const std::size_t before = list.text.size();
    fmt::format_to(std::back_inserter(list.text), "{} ", time - first_time);
    list.is_real ? void(list.text += value) : AppendHex(value, list.text);
    list.text += ' ';
    bytes += list.text.size() - before;
  }

  std::uint64_t first_time = 0;
  std::size_t most_bytes = 0;
  std::size_t bytes = 0;
  std::unordered_map<fstHandle, List> by_code;
};

}  // namespace

Result<WaveReader> WaveReader::Open(const std::filesystem::path& path) {
  WaveReader reader;
  reader.file_ = {fstReaderOpen(path.c_str()), fstReaderClose};
  if (!reader.file_) return Fail(ErrorKind::kUnavailable, "{} cannot be read as a waveform", path.native());
  std::vector<std::string> scopes = {""};
  while (const fstHier* entry = fstReaderIterateHier(reader.file_.get())) {
    if (entry->htyp == FST_HT_SCOPE) scopes.push_back(scopes.back() + entry->u.scope.name + ".");
    if (entry->htyp == FST_HT_UPSCOPE && scopes.size() > 1) scopes.pop_back();
    if (entry->htyp != FST_HT_VAR) continue;
    const auto& variable = entry->u.var;
    const std::string name = variable.name;  // "pc [31:0]".
    reader.variables_.push_back({scopes.back() + name.substr(0, name.find(' ')), variable.length,
                                 variable.typ == FST_VT_VCD_REAL, variable.handle});
  }
  return reader;
}

std::uint64_t WaveReader::first_time() const { return fstReaderGetStartTime(file_.get()); }
std::uint64_t WaveReader::last_time() const { return fstReaderGetEndTime(file_.get()); }
int WaveReader::time_exponent() const { return fstReaderGetTimescale(file_.get()); }

Result<std::vector<std::string>> WaveReader::ChangesOf(std::span<const std::size_t> chosen, std::size_t most_bytes) {
  ChangeLists lists = {.first_time = first_time(), .most_bytes = most_bytes};
  fstReaderClrFacProcessMaskAll(file_.get());
  for (const std::size_t place : chosen) {
    if (place >= variables_.size()) return Fail(ErrorKind::kNotFound, "the waveform has no signal {}", place);
    lists.by_code[variables_[place].code].is_real = variables_[place].is_real;
    fstReaderSetFacProcessMask(file_.get(), variables_[place].code);
  }
  const auto add = [](void* to, std::uint64_t time, fstHandle code, const unsigned char* value) {
    static_cast<ChangeLists*>(to)->Add(time, code, reinterpret_cast<const char*>(value));
  };
  fstReaderIterBlocks(file_.get(), add, &lists, nullptr);
  std::vector<std::string> texts;
  for (std::size_t bytes = 0; const std::size_t place : chosen) {
    bytes += texts.emplace_back(lists.by_code[variables_[place].code].text).size();
    if (bytes > most_bytes) {
      return Fail(ErrorKind::kBadInput, "those signals' changes come to over {} MiB; choose fewer, or open the file",
                  most_bytes >> 20);
    }
  }
  return texts;
}

}  // namespace tine
