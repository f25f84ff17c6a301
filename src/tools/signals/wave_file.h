#pragma once

#include <memory>

#include "tools/signals/signal_value.h"

namespace tine {

// A waveform that is being written.
class WaveFile {
 public:
  enum class Format : std::uint8_t { kVcd, kFst };
  // Each signal is one word, and those of a scope are together. A step of time is 10^`time_exponent` s.
  static Result<std::unique_ptr<WaveFile>> Create(const std::filesystem::path& path, Format format,
                                                  std::span<const Signal> signals, int time_exponent);
  virtual ~WaveFile() = default;

  virtual void SetTime(std::uint64_t time) = 0;
  void Change(std::uint32_t signal, ByteView value);
  virtual Result<> Close() = 0;

 protected:
  // Signals that always have one value share a code. They are numbered from 1, as they are first declared.
  using Code = std::uint32_t;

  virtual void EnterScope(const std::string& name) = 0;
  virtual void LeaveScope() = 0;
  virtual void Declare(const std::string& name, const RtlVariable& variable, Code code, bool is_new) = 0;
  virtual void ChangeBits(Code code, std::string_view digits) = 0;
  virtual void ChangeReal(Code code, double value) = 0;

 private:
  struct Written {
    Code code;  // 0, if another signal writes it.
    std::uint32_t bits;
    bool is_real;
  };

  void DeclareAll(std::span<const Signal> signals);

  std::vector<Written> written_;
  std::vector<std::uint64_t> digits_;
};

}  // namespace tine
