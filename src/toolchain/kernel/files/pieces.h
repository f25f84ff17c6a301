// Keeps long files out of the test's memory. Of their whole pieces only the last few that were used are in the shared
// file, and the node has the rest. The command cannot tell. Offsets are in the shared file: see
// abi::command::kPieceBytes.
#pragma once

#include <cstdint>

namespace tine::kernel {

// Each puts the piece that starts there in the shared file, until the next call of either. One that is written must be
// within its file by then.
void BeforeReadingPiece(std::uint64_t offset);
void BeforeWritingPiece(std::uint64_t offset);

// The file in that slot is to end there. What is left of the piece that this cuts is in the shared file afterwards.
void ForgetPiecesFrom(std::uint64_t offset);
// Puts all of that slot in the shared file, where it stays unless a piece is written.
void FetchAllPieces(std::uint64_t slot);

}  // namespace tine::kernel
