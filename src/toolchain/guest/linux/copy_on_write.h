// A listed test's input that is open for both reading and writing, as a disk's image is, stays an input until it is
// first changed. So one that the test only reads is no output, and costs no copy. That never decides a verdict: one
// that `expect` or `logs` names is copied as it is opened.
#pragma once

#include "toolchain/guest/linux/open_file.h"

namespace tine::guest {

// Whether opening it so leaves the copy for later.
bool IsCopiedOnWrite(const File& file, int flags);

// Before it may be changed through `open`. All that have it open or mapped then have the copy.
void CopyBeforeWriting(const OpenFile& open, std::uint64_t kept_bytes = UINT64_MAX);

// Before a fork, since children can share only an output.
void CopyAllOpenForWriting();

// Before it is changed by its name, with no open.
void CopyIfLeft(const PrivateString& path, std::uint64_t kept_bytes = UINT64_MAX);

// For a test whose boot has left the copy of a file that this test is judged by.
void CopyJudgedOfBoot();

}  // namespace tine::guest
