#include "toolchain/kernel/files/line_discipline.h"

#include <csignal>
#include <utility>

namespace tine::kernel {
namespace {

bool IsControl(char character) {
  return ((character >= 0 && character < ' ') || character == 0x7f) && character != '\t' && character != '\n';
}

}  // namespace

LineDiscipline::LineDiscipline()
    : settings_{.c_iflag = ICRNL | IXON,
                .c_oflag = OPOST | ONLCR,
                .c_cflag = B38400 | CS8 | CREAD,
                .c_lflag = ISIG | ICANON | ECHO | ECHOE | ECHOK | ECHOCTL | ECHOKE | IEXTEN,
                .c_line = 0,
                .c_cc = {3, 034, 0177, 025, 4, 0, 1, 0, 021, 023, 032, 0, 022, 017, 027, 026}} {}

void LineDiscipline::Set(const termios& settings) {
  const bool changes_mode = ((settings.c_lflag ^ settings_.c_lflag) & ICANON) != 0;
  settings_ = settings;
  if (!changes_mode) return;
  std::string all;
  for (const std::string& line : input_) all += line;
  all += line_;
  DropInput();
  if (!all.empty()) input_.push_back(all);
}

int LineDiscipline::Type(char character) {
  if ((settings_.c_iflag & ISTRIP) != 0) character &= 0x7f;
  if (std::exchange(is_quoting_, false)) {
    line_ += character;
    Echo(character);
    return 0;
  }
  if (const int signal = Is(character, VINTR)   ? SIGINT
                         : Is(character, VQUIT) ? SIGQUIT
                         : Is(character, VSUSP) ? SIGTSTP
                                                : 0;
      signal != 0 && Has(ISIG)) {
    if (!Has(NOFLSH)) DropInput();
    Echo(character);
    return signal;
  }
  if (character == '\r' && (settings_.c_iflag & IGNCR) != 0) return 0;
  if (character == '\r' && (settings_.c_iflag & ICRNL) != 0) {
    character = '\n';
  } else if (character == '\n' && (settings_.c_iflag & INLCR) != 0) {
    character = '\r';
  }
  if (Has(ICANON)) {
    Edit(character);
  } else {
    (input_.empty() ? input_.emplace_back() : input_.back()) += character;
    Echo(character);
  }
  return 0;
}

void LineDiscipline::Edit(char character) {
  if (Is(character, VERASE)) return Erase(line_.empty() ? 0 : line_.size() - 1);
  if (Is(character, VKILL)) return Erase(0);
  if (Has(IEXTEN) && Is(character, VWERASE)) return Erase(line_.find_last_of(" \t", line_.find_last_not_of(" \t")) + 1);
  if (Has(IEXTEN) && Is(character, VLNEXT)) {
    is_quoting_ = true;
    return;
  }
  const bool ends_line = character == '\n' || Is(character, VEOF) || Is(character, VEOL) || Is(character, VEOL2);
  if (!Is(character, VEOF)) {
    if (ends_line || line_.size() < kMostInputBytes) line_ += character;
    Echo(character);
  }
  if (ends_line) input_.push_back(std::exchange(line_, {}));
}

void LineDiscipline::Erase(std::size_t kept) {
  for (; line_.size() > kept; line_.pop_back()) {
    if (Has(ECHO)) Print(IsControl(line_.back()) && Has(ECHOCTL) ? "\b \b\b \b" : "\b \b");
  }
}

void LineDiscipline::Echo(char character) {
  if (!Has(ECHO) && !(character == '\n' && Has(ECHONL) && Has(ICANON))) return;
  Print(IsControl(character) && Has(ECHOCTL) ? std::string{'^', static_cast<char>(character ^ 0x40)}
                                             : std::string{character});
}

void LineDiscipline::Print(std::string_view text) {
  const auto does = [&](unsigned flag) { return (settings_.c_oflag & OPOST) != 0 && (settings_.c_oflag & flag) != 0; };
  for (const char character : text) {
    if (character == '\n' && does(ONLCR)) output += '\r';
    output += character == '\r' && does(OCRNL) ? '\n' : character;
  }
}

std::size_t LineDiscipline::ReadableBytes() const {
  std::size_t count = 0;
  for (const std::string& line : input_) count += line.size();
  return count;
}

std::string LineDiscipline::TakeInput(std::size_t most) {
  std::string taken = input_.front().substr(0, most);
  if (input_.front().erase(0, most).empty()) input_.pop_front();
  return taken;
}

void LineDiscipline::DropInput() {
  input_.clear();
  line_.clear();
}

}  // namespace tine::kernel
