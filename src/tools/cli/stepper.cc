#include "tools/cli/stepper.h"

#include <charconv>
#include <iostream>
#include <sstream>

#include "tools/cli/memory_text.h"

namespace tine {
namespace {

using enum abi::Stream;

constexpr std::size_t kMostChanges = 12;
constexpr std::string_view kHelp = "n or Enter: next step   b: back   K: go to step K   p PLACE: peek   q: quit";

std::string DescribeEnding(const event::Joined& join) {
  if (join.conflicted) return ", which conflicts";
  return join.merged() ? "" : ", which failed: " + Printable(join.result->reason);
}

class Stepper {
 public:
  explicit Stepper(PastRun& past) : past_(past), places_(past.context().program->elf()) {}

  StepNumber step() const { return step_; }

  // Both give what to show.
  Result<std::string> GoTo(StepNumber step) {
    const TaskId child = TRY(past_.saved().StepAt(step)).task;
    step_ = step;
    const event::Joined join = TRY(PastMemory::At(past_, step))->join();
    const Changes changes = TRY(ChangesOfStep(past_, step, kMostChanges));
    return fmt::format("step {}: task {} joins {}{}\n{}", step, child.Parent().ToString(), child.ToString(),
                       DescribeEnding(join),
                       changes.first.empty() ? "  no byte changed\n" : DescribeChanges(changes, "->"));
  }

  Result<std::string> Obey(const std::string& command, const std::string& argument) {
    if (command.empty() || command == "n" || command == "next") return GoTo(step_ + 1);
    if (command == "b" || command == "back") return GoTo(step_ - 1);
    if ((command == "p" || command == "peek") && !argument.empty()) {
      return DescribePlace(places_, *TRY(PastMemory::At(past_, step_)), argument);
    }
    StepNumber step = 0;
    if (std::from_chars(command.data(), command.data() + command.size(), step).ec == std::errc()) return GoTo(step);
    return fmt::format("{}\n", kHelp);
  }

 private:
  PastRun& past_;
  const Places places_;
  StepNumber step_ = 0;
};

}  // namespace

void StepThrough(PastRun& past, StepNumber step, Console& console) {
  const auto show = [&](const Result<std::string>& text) {
    text ? console.Print(kStdout, *text) : console.Say(text.error().message);
  };
  Stepper stepper(past);
  console.Say(kHelp);
  show(stepper.GoTo(step));
  while (true) {
    console.Print(kStderr, fmt::format("({} of {}) ", stepper.step(), past.saved().steps().size()));
    std::string line;
    if (!std::getline(std::cin, line)) return console.Print(kStderr, "\n");
    std::istringstream words(line);
    std::string command;
    std::string argument;
    std::getline(words >> command >> std::ws, argument);
    if (command == "q" || command == "quit") return;
    show(stepper.Obey(command, argument));
  }
}

}  // namespace tine
