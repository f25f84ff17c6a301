#pragma once

#include <cstring>
#include <vector>

#include "abi/calls.h"
#include "base/bytes.h"

namespace tine {

inline void AddReport(Bytes& reports, std::uint32_t index, abi::JoinReport::Kind kind, ByteView body) {
  Append(reports, BytesOf(abi::JoinReport{.index = index, .kind = kind, .size = body.size()}));
  Append(reports, body);
  reports.resize((reports.size() + 7) / 8 * 8);
}

// Calls `visit` with the index and the body of each of one kind, among the reports that Children::Join has made.
void VisitReports(ByteView reports, abi::JoinReport::Kind kind, const auto& visit) {
  while (!reports.empty()) {
    abi::JoinReport report{};
    std::memcpy(&report, reports.data(), sizeof report);
    if (report.kind == kind) visit(report.index, reports.subspan(sizeof report, report.size));
    reports = reports.subspan(sizeof report + ((report.size + 7) / 8 * 8));
  }
}

inline std::vector<ByteView> ReportsOfKind(ByteView reports, abi::JoinReport::Kind kind) {
  std::vector<ByteView> bodies;
  VisitReports(reports, kind, [&](std::uint64_t /*index*/, ByteView body) { bodies.push_back(body); });
  return bodies;
}

}  // namespace tine
