#include "toolchain/compiler/clang_command.h"

#include <algorithm>
#include <string_view>

#include "toolchain/compiler/skip_flags.h"

namespace tine {
namespace {

// Options whose value is the next argument, and may look like an option itself.
constexpr std::string_view kTakesValue[] = {"-o",      "-MF",      "-MT",         "-MQ",           "-mllvm",
                                            "-Xclang", "-Xlinker", "-Xassembler", "-Xpreprocessor"};

constexpr std::string_view kRepeatableTargets[] = {"-march=x86-64", "-march=x86-64-v2", "-march=x86-64-v3"};

// Requests that a program does not need granted in order to work.
constexpr std::string_view kIgnored[] = {
    "-flto",  // The pass must see the final code.
    "-fwhole-program-vtables",
    "-march=",        // Any but the above: every node must be able to run the program.
    "-mtune=native",  // The program file must not depend on who built it.
    "-mrecip",        // Estimates differ between processors.
    "-ffinite-loops",
    "-fno-asynchronous-unwind-tables",  // They tell the scan what is a function.
    "-fno-unwind-tables",
    "-pie",
    "-static-pie",
    "-rdynamic",
    "-fuse-ld=",
    "--ld-path=",
};

struct Refusal {
  std::string_view option;
  std::string_view remedy;
};
constexpr Refusal kRefusals[] = {
    {"-shared",
     "a Tine program is one static file; build a static library instead, with `ar rcs`. For DPI code, you can also "
     "give its sources to verilator"},
    {"-m32", "Tine programs are x86-64"},
    {"-mx32", "Tine programs are x86-64"},
    {"-fopenmp", "a task has no threads; use tine::parallel_for"},
    {"-pg", "every task would write the same counters; use `tine profile`, or gprof on a plain build"},
    {"--coverage", "every task would write the same counters; use gcov on a plain build"},
    {"-coverage", "every task would write the same counters; use gcov on a plain build"},
    {"-fprofile-arcs", "every task would write the same counters; use gcov on a plain build"},
    {"-fsanitize=address", "its shadow memory is no part of a snapshot; sanitize a plain build instead"},
    {"-fsanitize=memory", "its shadow memory is no part of a snapshot; sanitize a plain build instead"},
    {"-fsanitize=safe-stack", "every task would share its second stack; sanitize a plain build instead"},
    {"-fsanitize=thread", "a task has no threads, and Tine itself reports races between tasks"},
};

bool IsOneOf(std::string_view argument, const auto& options) {
  return std::ranges::find(options, argument) != std::end(options);
}

bool IsIgnored(std::string_view argument) {
  return !IsOneOf(argument, kRepeatableTargets) &&
         std::ranges::any_of(kIgnored, [&](std::string_view prefix) { return argument.starts_with(prefix); });
}

// An option's value may be any in a list, as in -fsanitize=undefined,address.
bool Names(std::string_view argument, std::string_view option) {
  const std::size_t equals = option.find('=');
  if (equals == std::string_view::npos) return argument == option;
  if (!argument.starts_with(option.substr(0, equals + 1))) return false;
  return fmt::format(",{},", argument.substr(equals + 1)).contains(fmt::format(",{},", option.substr(equals + 1)));
}

constexpr std::string_view kSanitize = "-fsanitize=";

Result<> CheckAllowed(std::string_view argument) {
  if (const std::size_t comma = argument.find(','); argument.starts_with(kSanitize) && comma != argument.npos) {
    TRY(CheckAllowed(std::string(kSanitize).append(argument.substr(comma + 1))));
  }
  for (const auto& [option, remedy] : kRefusals) {
    if (Names(argument, option)) {
      return Fail(ErrorKind::kBadInput, "{} is not supported: {}", option, remedy);
    }
  }
  return {};
}

// Whether they name a language to which a C++ standard does not apply.
bool NamesC(const Arguments& given) {
  for (auto it = given.begin(); it != given.end(); ++it) {
    if (*it == kAsCCompiler) return true;
    if (!it->starts_with("-x")) continue;
    const std::string language = *it == "-x" && it + 1 != given.end() ? it[1] : it->substr(2);
    if (language == "c" || language == "c-header" || language == "cpp-output") return true;
  }
  return false;
}

// These come before the user's arguments, which may override them.
Arguments Defaults(const Arguments& given) {
  // Fused multiply-adds may gain speed, which was not measured. They are off so that arithmetic gives what a plain
  // build for x86-64 gives. Pass -ffp-contract=fast if it need not. See journal/compiler-driver.md.
  // A run can be debugged only as it was built. Unless it is standalone, debug information lacks even std::string.
  Arguments defaults = {"-march=x86-64-v3", "-ffp-contract=off", "-g", "-fstandalone-debug", "-fno-pic"};
  if (!NamesC(given)) defaults.emplace_back("-std=gnu++20");
  return defaults;
}

Arguments Requirements(const Toolchain& toolchain, bool marks) {
  const std::string pass = toolchain.SupportFile("pass.so");
  return {"-D__TINE__=1",
          "-fno-finite-loops",            // An endless loop must stay, and tick.
          "-fstack-clash-protection",     // A huge frame must overflow, not land in an ancestor's stack.
          "-mstack-probe-size=67108864",  // The gap between stacks is wide, so ordinary frames need no probe.
          "-mrecip=none",
          "-fno-assume-unique-vtables",  // See pass/shared_definitions.h.
          "-fplugin=" + pass,            // Loads it early enough for its option to be known.
          "-fpass-plugin=" + pass,
          "-Xclang",
          "-mllvm",
          "-Xclang",
          "-trap-unreachable",  // So that what follows a call is never some other block: see program/flag_flow.h.
          "-Xclang",
          "-mllvm",
          "-Xclang",
          marks ? "-tine-marks=true" : "-tine-marks=false",
          "-static",
          "--ld-path=" + toolchain.SupportFile("tine-ld")};
}

// A header that the bundle lacks, such as Eigen's, is still found on the host.
Arguments FlagsForRoot(const std::string& root) {
  return {"--sysroot=" + root, "-fmacro-prefix-map=" + root + "=", "-idirafter/usr/local/include",
          "-idirafter/usr/include", "-idirafter/usr/include/x86_64-linux-gnu"};
}

// Adds flags of ours. Clang must not warn about those that this use of it has no need for.
void AddQuietly(Arguments& to, const Arguments& flags) {
  to.emplace_back("--start-no-unused-arguments");
  to.insert(to.end(), flags.begin(), flags.end());
  to.emplace_back("--end-no-unused-arguments");
}

}  // namespace

Result<ClangCommand> MakeClangCommand(const Toolchain& toolchain, const Arguments& given) {
  ClangCommand command{.arguments = {toolchain.Clang()}};
  Arguments kept;
  bool marks = true;
  SkipFlags skipping;
  for (auto it = given.begin(); it != given.end(); ++it) {
    TRY(CheckAllowed(*it));
    if (TRY(skipping.Take(*it))) continue;
    if (it->starts_with("-mavx512") || it->starts_with("-mavx10") || it->starts_with("-mamx")) {
      command.warnings.push_back(*it + " goes beyond x86-64-v3: a task that reaches such an instruction fails");
    }
    // -fno-tine-marks gains speed: with marks, store-heavy loops took 1.96 to 2.18 times a plain build's time, and
    // without them 1.09 to 1.11. It is off because unmarked code is merged by net change, so a store of the value that
    // is already there is not seen. Turn it on for hot loops whose writes only(places) drops; a task that keeps nothing
    // skips its marks anyway. See journal/marks.md and journal/two-bodies.md, and journal/overhead.md for the figures.
    if (*it == "-ftine-marks" || *it == "-fno-tine-marks") {
      marks = *it == "-ftine-marks";
    } else if (IsOneOf(*it, kTakesValue)) {
      if (it + 1 == given.end()) return Fail(ErrorKind::kBadInput, "{} needs a value", *it);
      kept.push_back(*it);
      kept.push_back(*++it);
    } else if (!IsIgnored(*it)) {
      kept.push_back(*it);
      // That check makes a pipe, to learn whether an address can be read.
      if (it->starts_with(kSanitize)) kept.emplace_back("-fno-sanitize=vptr");
    }
  }
  AddQuietly(command.arguments, Defaults(given));
  // Clang looks there anyway. Named, it would come before the C++ library's headers, and break their #include_next.
  if (toolchain.include_dir() != "/usr/include") AddQuietly(command.arguments, {"-isystem", toolchain.include_dir()});
  if (!toolchain.root().empty()) AddQuietly(command.arguments, FlagsForRoot(toolchain.root()));
  AddQuietly(command.arguments, Requirements(toolchain, marks));
  if (const Arguments flags = skipping.ForClang(kept); !flags.empty()) AddQuietly(command.arguments, flags);
  command.arguments.insert(command.arguments.end(), kept.begin(), kept.end());
  return command;
}

}  // namespace tine
