#pragma once

#include "execute/task/test_view.h"

namespace tine {

// Gives a view that has its `whole` files the bytes that TestLook::Kind::kParting promises. They need no disk, and so
// are what the test leaves if those files cannot be saved. A file that `source` cannot give is left out.
void AddPartingBytes(ViewOfTest& view, std::uint64_t most_bytes, BlobSource& source);

// What those bytes of a log are, by offset.
std::map<std::uint64_t, ByteView> PiecesOf(const ViewOfTest::Part& part);

}  // namespace tine
