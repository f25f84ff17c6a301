#include "execute/command/command_run.h"

#include "execute/command/command_processes.h"
#include "execute/command/kernel_file.h"
#include "execute/command/saved_pages.h"
#include "execute/command/supervisor.h"

namespace tine {
namespace {

using namespace abi::command;

Result<> WriteLaunch(const CommandSpec& spec, const Launch& launch, const Fd& shared_file) {
  if (spec.arguments.empty() || !spec.folder.starts_with('/') || spec.images.size() > kMostImages || spec.cpus == 0 ||
      spec.cpus > kMostCpus) {
    return Fail(ErrorKind::kBadInput, "a command needs a name, an absolute folder, at most {} images and 1 to {} cpus",
                kMostImages, kMostCpus);
  }
  std::vector<std::string> strings = {spec.folder};
  strings.insert(strings.end(), spec.arguments.begin(), spec.arguments.end());
  strings.insert(strings.end(), spec.environment.begin(), spec.environment.end());
  std::string text;
  for (const std::string& string : strings) {
    if (string.contains('\0')) return Fail(ErrorKind::kBadInput, "a command's arguments and `env` cannot hold a NUL");
    text += string + '\0';
  }
  if (text.size() > kLaunchBytes - Launch::kStringsOffset) {
    return Fail(ErrorKind::kBadInput, "a command's arguments and `env` are too long, at {} bytes", text.size());
  }
  TRY(shared_file.WriteAt(kKernelBytes, BytesOf(launch)));
  return shared_file.WriteAt(kKernelBytes + Launch::kStringsOffset, AsBytes(text));
}

Result<Fd> MakeSharedFile(const CommandSpec& spec, CommandHost& host) {
  const KernelFile kernel = TRY(KernelFile::Parse(spec.kernel));
  Fd shared_file = TRY(Fd::InMemory("tine-command", kSharedFileBytes));
  TRY(spec.from ? RestoreSharedFile(*spec.from, shared_file) : kernel.CopyTo(shared_file));
  const Launch launch = {.entry = kernel.entry(),
                         .image_count = spec.images.size(),
                         .argument_count = spec.arguments.size(),
                         .environment_count = spec.environment.size(),
                         .seed = spec.seed,
                         .cpus = spec.cpus,
                         .max_ticks = spec.max_ticks.value_or(kNoLimit),
                         .stop_at_call = spec.stop_at_call.value_or(kNoLimit),
                         .entropy = host.DrawEntropy(),
                         .options = spec.options | (spec.debugger != nullptr ? kIsDebugged : 0),
                         .is_resumed = spec.from ? 1U : 0U,
                         .may_store_pieces = host.long_files() != nullptr ? 1U : 0U};
  TRY(WriteLaunch(spec, launch, shared_file));
  return shared_file;
}

}  // namespace

Result<CommandOutcome> CommandRun::Run() {
  const Fd shared_file = TRY(MakeSharedFile(spec_, host_));
  for (std::size_t image = 0; image < spec_.images.size(); ++image) {
    TRY(spec_.images[image]->LoadIndex(
        [&](std::uint64_t offset, MutableByteView bytes) { return host_.ReadImage(image, offset, bytes); }));
  }
  const std::unique_ptr<CommandProcesses> processes = TRY(CommandProcesses::Start(shared_file, spec_.images));
  return Supervisor(spec_, host_, shared_file, *processes, is_stopped_).Run();
}

}  // namespace tine
