#include "tools/cli/json_log.h"

#include <fmt/chrono.h>

#include "runs/run/run_id.h"
#include "tools/report/json.h"

namespace tine {
namespace {

std::string_view View(spdlog::string_view_t text) { return {text.data(), text.size()}; }

}  // namespace

void JsonLogFormatter::format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) {
  using namespace std::chrono_literals;
  const auto time = entry.time.time_since_epoch();
  Json line = {{"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / 1s), time % 1s / 1ms)},
               {"level", View(spdlog::level::to_string_view(entry.level))},
               {"node", View(entry.logger_name)}};
  std::string_view message = View(entry.payload);
  if (constexpr std::string_view kPrefix = "run "; message.starts_with(kPrefix)) {
    const std::string_view rest = message.substr(kPrefix.size());
    const std::string_view id = rest.substr(0, rest.find_first_of(": "));
    if (ParseRunId(id)) {
      line["run"] = id;
      message = rest.substr(std::min(rest.size(), rest.find_first_not_of(": ", id.size())));
    }
  }
  line["message"] = message;
  out.append(Dump(line));
}

}  // namespace tine
