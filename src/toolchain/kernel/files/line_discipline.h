#pragma once

#include <asm/termbits.h>
#include <deque>
#include <string>
#include <string_view>

namespace tine::kernel {

// What a terminal makes of typed and printed characters. It does no I/O.
class LineDiscipline {
 public:
  static constexpr std::size_t kMostInputBytes = 4095;

  LineDiscipline();

  const termios& settings() const { return settings_; }
  void Set(const termios& settings);
  bool Has(unsigned local_flag) const { return (settings_.c_lflag & local_flag) != 0; }

  // Returns the signal for the foreground, if any.
  int Type(char character);
  bool can_type() const { return ReadableBytes() < kMostInputBytes; }
  void Print(std::string_view text);

  // For the program. A line may be empty, at the end of the input.
  bool has_input() const { return !input_.empty(); }
  std::size_t ReadableBytes() const;
  std::string TakeInput(std::size_t most);
  void DropInput();

  std::string output;  // For the other side.

 private:
  bool Is(char character, int control) const {
    return character != 0 && settings_.c_cc[control] == static_cast<cc_t>(character);
  }
  void Echo(char character);
  void Erase(std::size_t kept);
  void Edit(char character);

  termios settings_{};
  std::deque<std::string> input_;  // Lines; or one piece, without ICANON.
  std::string line_;               // Still being edited.
  bool is_quoting_ = false;
};

}  // namespace tine::kernel
