// tine-c++ and tine-cc: clang++ and clang, set up to build Tine programs.

#include <unistd.h>

#include <cstdio>
#include <fstream>

#include "toolchain/compiler/clang_command.h"
#include "toolchain/compiler/profiles.h"
#include "toolchain/compiler/response_files.h"
#include "toolchain/compiler/shared_libraries.h"

namespace tine {

extern const char kPassDigest[];  // See CMakeLists.txt.

namespace {

constexpr char kHelp[] = R"(Builds a Tine program.

Usage: tine c++ [CLANG++ ARGUMENTS]      (or CXX=tine-c++; for C, CC=tine-cc)
  e.g. tine c++ -O2 prog.cc -o prog

  -fno-tine-marks   Judge this code's writes by net change only. Smaller, and faster where writes are kept.
  -ftine-marks      Record every store that may conflict, even of the value already there. The default.
  -fno-tine-skip    Do not let a large Verilated model skip the logic whose inputs have not changed.
  -ftine-skip       Let a small one do so too.
  -ftine-skip-audit=N   In one evaluation of N, run that logic too, and abort the job if it was not idle. 2039.
  -fprofile-use=DIR Optimise by a training run: DIR is the --out of a build with -fprofile-generate.
  -Wl,--tine-trust=FILE   Let Tine patch this prebuilt archive or object, as it does the system's. For a refused link.

Defaults: -std=gnu++20 -march=x86-64-v3 -ffp-contract=off -g -fstandalone-debug
The program is always static. -flto, -mrecip and any -march beyond x86-64-v3 are ignored.
For the other arguments, see clang++ --help.
)";

// Returns only an errno.
int Exec(Arguments command) {
  std::vector<char*> argv;
  for (std::string& argument : command) argv.push_back(argument.data());
  argv.push_back(nullptr);
  execv(argv[0], argv.data());
  return errno;
}

// Returns only if there is no need to run clang, or no way.
Result<> BecomeClang(std::string_view name, std::span<const char* const> arguments) {
  Arguments given = TRY(ExpandResponseFiles(arguments));
  if (given == Arguments{"--help"} || given == Arguments{"-h"}) {
    fmt::print("{}", kHelp);
    return {};
  }
  if (given == Arguments{"--version"} || given == Arguments{"-v"}) {
    // Build systems parse clang's own words, on stdout. A cache of objects reads both streams.
    fmt::print(stderr, "clang, with Tine's pass {}\n", &kPassDigest[0]);
  }
  if (const std::optional<std::filesystem::path> twin = VerilatorsSharedTwin(given)) {
    const std::string note = fmt::format("{} is only a placeholder; link {}.a", twin->native(), twin->stem().native());
    fmt::print(stderr, "tine-c++: warning: a Tine program is one static file, so {}\n", note);
    return std::ofstream(*twin) << note << '\n' << std::flush ? Result<>() : FailWithErrno(twin->native());
  }
  if (name.ends_with("tine-cc")) given.emplace(given.begin(), kAsCCompiler);
  const Toolchain toolchain = Toolchain::AroundThisExecutable(1);
  ClangCommand command = TRY(MakeClangCommand(toolchain, given));
  for (const std::string& warning : command.warnings) fmt::print(stderr, "tine-c++: warning: {}\n", warning);
  TRY(MergeProfiles(toolchain, given));
  int error = Exec(command.arguments);
  if (error == E2BIG) error = Exec(TRY(WithResponseFile(command.arguments)));
  errno = error;
  return FailWithErrno(fmt::format("cannot run {} (install clang-19)", command.arguments[0]));
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  const tine::Result<> result = tine::BecomeClang(argv[0], {argv + 1, argv + argc});
  if (!result) fmt::print(stderr, "tine-c++: {}\n", result.error().message);
  return result ? 0 : 2;
}
