// Alters a run in a vault so that every hash still holds, as a forger would. For tests.
//
//   forge VAULT RUN step K          another digest for step K
//   forge VAULT RUN log TASK        another time in that task's first logged call
//   forge VAULT RUN input OFFSET    another byte there in its first input
//   forge VAULT RUN output NAME     that name for its first output
//   forge VAULT RUN text OFFSET     another byte there in its stdout
//   forge VAULT RUN file NAME       another first byte in that output
//   forge VAULT RUN lose text       no text at all
//   forge VAULT RUN reason TEXT     that reason for the root's failure
//   forge --hash                    prints the hash of stdin
//   forge --stamp PROGRAM           gives a program file that has been changed a fresh checksum
#include <iostream>

#include "execute/program/stamp.h"
#include "runs/run/input_log.h"
#include "runs/run/run_id.h"
#include "runs/vault/vault.h"

namespace tine {
namespace {

Result<> ForgeStep(Vault& vault, RunRecord& record, std::size_t number) {
  std::vector<Step> steps = TRY(ReadSteps(record, vault));
  steps.at(number - 1).digest.bytes[0] ^= 1;
  Encoder encoder;
  for (const Step& step : steps) encoder.Put(step);
  record.steps = TRY(WriteFile(vault, std::move(encoder).Take()));
  return {};
}

Result<> ForgeLog(Vault& vault, FileRef& file, const TaskId& task) {
  InputLog log = TRY(InputLog::Load(vault, file));
  auto& chain = std::get<0>(log.Fields()).at(task);
  chain.entries.at(0).value.time += std::chrono::seconds(1);
  chain.head = ExtendChain({}, chain.entries);
  file = TRY(log.Save(vault));
  return {};
}

Result<> ForgeByte(Vault& vault, FileRef& file, std::size_t offset) {
  Bytes bytes = TRY(FileReader(vault, file).ReadAll());
  bytes.at(offset) ^= 1;
  file = TRY(WriteFile(vault, bytes));
  return {};
}

Result<> Forge(const std::string& folder, RunId run, std::string_view what, const std::string& which) {
  const std::unique_ptr<Vault> vault = TRY(Vault::Open(folder));
  Manifest manifest = TRY(vault->LoadManifest(run));
  if (what == "step") TRY(ForgeStep(*vault, manifest.record, std::stoul(which)));
  if (what == "log") TRY(ForgeLog(*vault, manifest.input_log, TaskId::Parse(which).value()));
  if (what == "input") TRY(ForgeByte(*vault, manifest.spec.job.inputs.begin()->second, std::stoul(which)));
  if (what == "output") manifest.record.files = {{which, manifest.record.files.begin()->second}};
  if (what == "text") TRY(ForgeByte(*vault, manifest.record.stdout_text, std::stoul(which)));
  if (what == "file") TRY(ForgeByte(*vault, manifest.record.files.at(which), 0));
  if (what == "lose") manifest.record.stdout_text = manifest.record.stderr_text = manifest.record.text_spans = {};
  if (what == "reason") manifest.record.reason = which;
  return vault->SaveManifest(manifest);
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv, argv + argc);
  if (words.at(1) == "--hash") {  // Of stdin, for a test that forges what `tine export` would not write.
    const std::string bytes(std::istreambuf_iterator<char>(std::cin), {});
    std::cout << tine::HashBytes(tine::AsBytes(bytes)).Hex();
    return 0;
  }
  if (words.at(1) == "--stamp") return tine::StampProgram(words.at(2)) ? 0 : 1;
  const tine::Result<> forged =
      tine::Forge(words.at(1), tine::ParseRunId(words.at(2)).value(), words.at(3), words.at(4));
  if (!forged) std::cerr << forged.error().message << "\n";
  return forged ? 0 : 1;
}
