#include "cluster/health/report.h"

#include "base/codec.h"

namespace tine::health {
namespace {

constexpr std::uint8_t kReportVersion = 1;

}  // namespace

std::string EncodeReport(const Report& report) { return std::string(AsText(Encode(kReportVersion, report))); }

Reports DecodeReports(const etcd::HealthReports& values) {
  Reports reports;
  for (const auto& [node, value] : values) {
    auto report = Decode<std::pair<std::uint8_t, Report>>(AsBytes(value), "health report");
    if (report && report->first == kReportVersion) reports[node] = std::move(report->second);
  }
  return reports;
}

std::string_view ToString(Standing standing) {
  return standing == Standing::kOk ? "ok" : standing == Standing::kSlow ? "slow" : "failed";
}

}  // namespace tine::health
