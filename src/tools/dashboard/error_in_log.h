#pragma once

#include "tools/report/json.h"

namespace tine {

// `logs` are those of a listed test's page. The one that has its error gets `has_error`. If the reason gives that line,
// its `text` is then what lies around it, of which `lines_before` come before it.
void OpenAtError(const RunRecord& record, const TestCase& test, BlobSource& blobs, Json& logs);

}  // namespace tine
