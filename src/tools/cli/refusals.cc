#include "tools/cli/refusals.h"

#include <cstdlib>

#include "runs/run/run_id.h"
#include "tools/cli/list_choice.h"
#include "tools/cli/open_service.h"

namespace tine {
namespace {

Result<RunId> SubmitRefusal(const JobFlags& flags, const Error& error, const std::string& cluster) {
  const std::unique_ptr<RunService> service = TRY(OpenService(cluster));
  Job refusal = TRY(Job::Prepare(RefusalOf(flags, error), *service));
  TRY(refusal.Store(*service, /*attended=*/false));
  return refusal.Submit(*service);
}

// Empty if it is not there, or if another flag stands in its place.
std::string ValueOf(std::string_view flag, std::span<char* const> words) {
  for (std::size_t i = 0; i < words.size(); ++i) {
    const std::string_view word = words[i];
    if (word.starts_with(fmt::format("{}=", flag))) return std::string(word.substr(flag.size() + 1));
    if (word == flag && i + 1 < words.size() && !std::string_view(words[i + 1]).starts_with("--")) return words[i + 1];
  }
  return "";
}

}  // namespace

Error RecordRefusal(const JobFlags& flags, Error error, const std::string& cluster) {
  if (flags.night.empty() || error.message.starts_with(kNothingToRetry)) return error;
  if (const Result<RunId> run = SubmitRefusal(flags, error, cluster)) {
    error.message += fmt::format("\nthe night has that as a run that fails, until `tine rm {}`", ToString(*run));
  }
  return error;
}

Error RecordRefusedCommand(std::span<char* const> words, Error error) {
  const std::string_view command = words.empty() ? "" : words.front();
  JobFlags flags = {.name = ValueOf("--name", words), .night = ValueOf("--night", words)};
  if ((command != "run" && command != "submit") || flags.night.empty()) return error;
  if (flags.name.empty()) flags.name = fmt::format("tine {}", command);
  std::string cluster = ValueOf("--cluster", words);
  if (const char* usual = std::getenv("TINE_CLUSTER"); usual != nullptr && cluster.empty()) cluster = usual;
  return RecordRefusal(flags, std::move(error), cluster);
}

}  // namespace tine
