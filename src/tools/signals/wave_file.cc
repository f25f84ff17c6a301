#include "tools/signals/wave_file.h"

#include <fstapi.h>
#include <immintrin.h>

#include <fstream>
#include <map>

#include "tools/signals/fst_files.h"

namespace tine {
namespace {

class VcdFile final : public WaveFile {
 public:
  VcdFile(const std::filesystem::path& path, int time_exponent) : path_(path), file_(path, std::ios::binary) {
    constexpr std::string_view kUnits[] = {"fs", "ps", "ns", "us", "ms", "s"};
    const int from_least = time_exponent + 15;
    text_ = fmt::format("$version Tine $end\n$timescale 1{}{} $end\n", std::string(from_least % 3, '0'),
                        kUnits[from_least / 3]);
  }

  bool is_open() const { return file_.is_open(); }

  void SetTime(std::uint64_t time) override {
    constexpr std::size_t kBufferBytes = 1 << 18;
    if (!std::exchange(has_time_, true)) text_ += "$enddefinitions $end\n";
    if (text_.size() > kBufferBytes) Flush();
    fmt::format_to(std::back_inserter(text_), "#{}\n", time);
  }

  Result<> Close() override {
    Flush();
    file_.close();
    return file_ ? Result<>() : FailWithErrno(path_.native());
  }

 private:
  void EnterScope(const std::string& name) override { text_ += "$scope module " + name + " $end\n"; }
  void LeaveScope() override { text_ += "$upscope $end\n"; }

  void Declare(const std::string& name, const RtlVariable& variable, Code code, bool is_new) override {
    constexpr Code kCharacters = '~' - '!' + 1;
    if (is_new) {
      std::string& identifier = identifiers_.emplace_back();
      for (Code rest = code; rest > 0; rest = (rest - 1) / kCharacters)
        identifier += static_cast<char>('!' + (rest - 1) % kCharacters);
    }
    text_ += fmt::format("$var {} {} {} {} $end\n", variable.kind == RtlVariable::Kind::kReal ? "real" : "wire",
                         variable.bits, identifiers_[code], name);
  }

  void ChangeBits(Code code, std::string_view digits) override {
    if (digits.size() > 1) text_ += 'b';
    text_ += digits;
    if (digits.size() > 1) text_ += ' ';
    text_ += identifiers_[code];
    text_ += '\n';
  }

  void ChangeReal(Code code, double value) override { text_ += fmt::format("r{} {}\n", value, identifiers_[code]); }

  void Flush() {
    file_ << text_;
    text_.clear();
  }

  const std::filesystem::path path_;
  std::ofstream file_;
  std::string text_;
  std::vector<std::string> identifiers_ = {""};
  bool has_time_ = false;
};

class FstFile final : public WaveFile {
 public:
  FstFile(const std::filesystem::path& path, int time_exponent)
      : path_(path), file_(fstWriterCreate(path.c_str(), /*use_compressed_hier=*/1), fstWriterClose) {
    fstWriterSetPackType(file_.get(), FST_WR_PT_LZ4);
    fstWriterSetVersion(file_.get(), "Tine");
    fstWriterSetTimescale(file_.get(), time_exponent);
  }

  bool is_open() const { return file_ != nullptr; }

  void SetTime(std::uint64_t time) override { fstWriterEmitTimeChange(file_.get(), time); }

  Result<> Close() override {
    TakeFstFailure();
    file_.reset();
    if (!TakeFstFailure()) return {};
    return Fail(ErrorKind::kUnavailable, "{} could not be written whole; is its disk full?", path_.native());
  }

 private:
  void EnterScope(const std::string& name) override {
    fstWriterSetScope(file_.get(), FST_ST_VCD_MODULE, name.c_str(), nullptr);
  }
  void LeaveScope() override { fstWriterSetUpscope(file_.get()); }
  void Declare(const std::string& name, const RtlVariable& variable, Code code, bool is_new) override {
    const fstVarType type = variable.kind == RtlVariable::Kind::kReal ? FST_VT_VCD_REAL : FST_VT_VCD_WIRE;
    fstWriterCreateVar(file_.get(), type, FST_VD_IMPLICIT, variable.bits, name.c_str(), is_new ? 0 : code);
  }
  void ChangeBits(Code code, std::string_view digits) override {
    fstWriterEmitValueChange(file_.get(), code, digits.data());
  }  // NOLINT(bugprone-suspicious-stringview-data-usage): it knows the width.
  void ChangeReal(Code code, double value) override { fstWriterEmitValueChange(file_.get(), code, &value); }

  const std::filesystem::path path_;
  std::unique_ptr<void, decltype(&fstWriterClose)> file_;
};

std::vector<std::string> PartsOf(std::string_view name) {
  std::vector<std::string> parts(1);
  for (const char each : name) {
    if (each == '.') {
      parts.emplace_back();
    } else {
      parts.back() += each > ' ' && each <= '~' ? each : '_';
    }
  }
  return parts;
}

template <class File>
Result<std::unique_ptr<WaveFile>> Open(const std::filesystem::path& path, int time_exponent) {
  auto file = std::make_unique<File>(path, time_exponent);
  if (!file->is_open()) return FailWithErrno(path.native());
  return file;
}

}  // namespace

Result<std::unique_ptr<WaveFile>> WaveFile::Create(const std::filesystem::path& path, Format format,
                                                   std::span<const Signal> signals, int time_exponent) {
  std::unique_ptr<WaveFile> file =
      TRY(format == Format::kVcd ? Open<VcdFile>(path, time_exponent) : Open<FstFile>(path, time_exponent));
  file->DeclareAll(signals);
  return file;
}

void WaveFile::DeclareAll(std::span<const Signal> signals) {
  std::vector<std::string> scopes;
  std::map<std::tuple<Signal::Base, std::uint64_t, std::uint32_t, RtlVariable::Kind>, Code> codes;
  for (const Signal& signal : signals) {
    std::vector<std::string> parts = PartsOf(signal.name);
    std::string name = std::move(parts.back());
    parts.pop_back();
    const std::size_t shared = std::ranges::mismatch(scopes, parts).in1 - scopes.begin();
    for (; scopes.size() > shared; scopes.pop_back()) LeaveScope();
    while (scopes.size() < parts.size()) EnterScope(scopes.emplace_back(parts[scopes.size()]));

    const RtlVariable& variable = *signal.variable;
    const bool is_real = variable.kind == RtlVariable::Kind::kReal;
    if (!is_real && variable.range && variable.range != RtlVariable::Bounds())
      name += fmt::format(" [{}:{}]", variable.range->left, variable.range->right);
    const auto [coded, is_new] =
        codes.emplace(std::tuple(signal.base, signal.offset, variable.bits, variable.kind), codes.size() + 1);
    Declare(name, variable, coded->second, is_new);
    written_.push_back({is_new ? coded->second : 0, variable.bits, is_real});
    digits_.resize(std::max(digits_.size(), signal.size_bytes));
  }
  for (; !scopes.empty(); scopes.pop_back()) LeaveScope();
}

void WaveFile::Change(std::uint32_t signal, ByteView value) {
  constexpr std::uint64_t kOnes = 0x0101'0101'0101'0101;
  const auto [code, bits, is_real] = written_[signal];
  if (code == 0) return;
  if (is_real) return ChangeReal(code, ElementsOf<double>(value)[0]);
  const std::size_t bytes = (bits + 7) / 8;
  for (std::size_t i = 0; i < bytes; ++i)
    digits_[bytes - 1 - i] = std::byteswap(_pdep_u64(value[i], kOnes)) + '0' * kOnes;
  ChangeBits(code, {reinterpret_cast<const char*>(digits_.data() + bytes) - bits, bits});
}

}  // namespace tine
