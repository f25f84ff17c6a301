#include "runs/vault/blob_table.h"

#include <algorithm>

#include "base/memory/budget.h"
#include "data/store/file.h"
#include "runs/vault/doubted_packs.h"
#include "runs/vault/manifest_table.h"

namespace tine {
namespace {

using enum Durability;

// Large enough that the syncs cost little beside the writing, and small enough that a manifest never waits long.
constexpr std::size_t kGroupBytes = 8 << 20;

Result<bool> IsIndexed(Database& database, const Hash& hash) {
  return database.Any("SELECT 1 FROM blobs WHERE hash = ?", hash);
}

Result<bool> IsNamed(Database& database, std::uint64_t pack) {
  return database.Any("SELECT 1 FROM blobs WHERE pack = ? LIMIT 1", pack);
}

// Never for less long than before, since a salvage may be keeping the blob for a run that it could not read.
Result<> NotePut(Database& database, const Hash& hash, std::uint64_t ms) {
  return database.Run("INSERT INTO suspects VALUES(?1, ?2) ON CONFLICT DO UPDATE SET put_ms = max(put_ms, ?2)", hash,
                      ms);
}

Result<> MarkIncomplete(Database& database, ByteView hash) {
  return database.Run("UPDATE files SET whole = 0 WHERE id IN (SELECT file FROM contents WHERE hash = ?)", hash);
}

using Row = std::tuple<std::uint64_t, std::uint64_t, Bytes>;

auto RowsOf(const Hash& hash) {
  return [&](Database& database) {
    return database.Rows<std::uint64_t, std::uint64_t, Bytes>("SELECT pack, position, bytes FROM blobs WHERE hash = ?",
                                                              hash);
  };
}

}  // namespace

Result<> BlobTable::Put(const Hash& hash, ByteView bytes, bool is_held) {
  if (TRY(Reuse(hash, is_held))) return {};
  Blob blob(ToBytes(bytes));
  std::unique_lock lock(mutex_);
  gathering_.try_emplace(hash, std::move(blob), is_held).first->second.is_held &= is_held;
  gathered_bytes_ += bytes.size();
  if (gathered_bytes_ < 4 * BufferBytes(kGroupBytes / 4)) return {};
  lock.unlock();
  return Flush();
}

Result<std::vector<std::uint64_t>> BlobTable::TakeOver(const Fd& file, const std::map<Hash, std::uint64_t>& chunks) {
  TRY(file.SyncData());
  // This is the last sight of these bytes, so copies that are here already are not believed until they have been read.
  std::vector<Hash> indexed;
  TRY(index_.Write(kUnsynced, [&](Database& database) -> Result<> {  // One transaction, and not one for each.
    for (const auto& [hash, position] : chunks) {
      if (TRY(IsIndexed(database, hash))) indexed.push_back(hash);
    }
    return {};
  }));
  TRY(ReadBack(indexed));
  std::vector<std::uint64_t> taken;
  TRY(index_.Write(kUnsynced, [&](Database& database) -> Result<> {
    std::uint64_t pack = 0;
    for (const auto& [hash, position] : chunks) {
      TRY(NotePut(database, hash, MillisecondsSince1970()));
      if (TRY(IsIndexed(database, hash))) continue;
      if (pack == 0) pack = TRY(packs_.Link(file));
      TRY(database.Run("INSERT INTO blobs(hash, pack, position) VALUES(?, ?, ?)", hash, pack, position));
      taken.push_back(position);
    }
    return {};
  }));
  return taken;
}

Result<bool> BlobTable::Reuse(const Hash& hash, bool is_held) {
  const std::shared_lock not_collecting(collect_mutex_);
  if (!TRY(Contains(hash))) return false;
  const std::lock_guard lock(mutex_);
  if (!is_held) reused_ms_[hash] = MillisecondsSince1970();
  return true;
}

Result<Blob> BlobTable::Get(const Hash& hash) {
  if (std::optional<Blob> blob = FindUnwritten(hash)) return *std::move(blob);
  std::vector<Row> rows = TRY(index_.Read(RowsOf(hash)));
  if (rows.empty()) return Fail(ErrorKind::kNotFound, "blob {} is not saved here", hash.Hex());

  auto& [pack, position, inline_bytes] = rows[0];
  Result<Bytes> bytes = pack == 0 ? std::move(inline_bytes) : packs_.Read({pack, position});
  if (bytes && HashBytes(*bytes) == hash) return Blob(*std::move(bytes));
  // Being out of descriptors, say, is no sign of damage.
  if (!bytes && bytes.error().kind == ErrorKind::kUnavailable) return std::unexpected(bytes.error());
  if (pack != 0) {
    // It may be the page cache that is wrong.
    Bytes on_disk;
    TRY(packs_.ReadUncached(pack, {&position, 1},
                            [&](std::size_t /*i*/, ByteView chunk) { on_disk = ToBytes(chunk); }));
    if (HashBytes(on_disk) == hash) return Blob(std::move(on_disk));
  }
  TRY(Forget(pack, {&hash, 1}));
  return Fail(ErrorKind::kNotFound, "the saved copy of blob {} is damaged", hash.Hex());
}

// It goes on after a damaged blob, so that one copying mends them all.
Result<std::optional<BlobTable::Stamps>> BlobTable::ReadBack(std::span<const Hash> hashes) {
  bool sound = true;
  std::map<std::uint64_t, Chunks> packed;
  for (const Hash& hash : hashes) {
    std::vector<Row> rows = TRY(index_.Read(RowsOf(hash)));
    if (!rows.empty() && std::get<0>(rows[0]) == 0) rows = TRY(index_.ReadUncached(RowsOf(hash)));
    sound &= !rows.empty();
    for (const auto& [pack, position, inline_bytes] : rows) {
      if (pack != 0) {
        packed[pack].emplace_back(position, hash);
      } else if (HashBytes(inline_bytes) != hash) {
        sound = false;
        TRY(Forget(0, {&hash, 1}));
      }
    }
  }
  Stamps stamps;
  for (auto& [pack, chunks] : packed) {
    stamps[pack] = TRY(packs_.Stamp(pack));
    sound &= TRY(ReadBack(pack, std::move(chunks)));
  }
  return sound ? std::optional(std::move(stamps)) : std::nullopt;
}

Result<bool> BlobTable::ReadBack(std::uint64_t pack, Chunks chunks) {
  std::ranges::sort(chunks);
  chunks.erase(std::unique(chunks.begin(), chunks.end()), chunks.end());
  std::vector<std::uint64_t> positions;
  for (const auto& [position, hash] : chunks) positions.push_back(position);
  std::vector<Hash> damaged;
  TRY(packs_.ReadUncached(pack, positions, [&](std::size_t i, ByteView chunk) {
    if (HashBytes(chunk) != chunks[i].second) damaged.push_back(chunks[i].second);
  }));
  TRY(Forget(pack, damaged));
  return damaged.empty();
}

Result<std::uint64_t> BlobTable::ScrubPack(std::uint64_t pack) {
  const Chunks chunks = TRY(ChunksOf(pack, 0));
  TRY(ReadBack(pack, chunks));
  return chunks.size() * kChunkBytes;
}

Result<std::optional<std::uint64_t>> BlobTable::ScrubRows(std::uint64_t& row) {
  const auto rows = TRY(index_.Read([&](Database& database) {
    return database.Rows<std::uint64_t, Bytes, std::uint64_t, Bytes>(
        "SELECT rowid, hash, pack, bytes FROM blobs WHERE rowid > ? ORDER BY rowid LIMIT 128", row);
  }));
  if (rows.empty()) return std::nullopt;
  std::uint64_t bytes = 0;
  std::vector<Hash> damaged;
  for (const auto& [number, encoded, pack, inline_bytes] : rows) {
    const Hash hash = TRY(Decode<Hash>(encoded, "hash in the index"));
    if (pack == 0 && HashBytes(inline_bytes) != hash) damaged.push_back(hash);
    bytes += encoded.size() + inline_bytes.size();
  }
  TRY(Forget(0, damaged));
  row = std::get<0>(rows.back());
  return bytes;
}

Result<> BlobTable::CheckPackSize(PackSlot last) {
  const std::uint64_t chunks_left = TRY(packs_.Stamp(last.pack)).size_bytes / kChunkBytes;
  if (last.position < chunks_left) return {};
  std::vector<Hash> gone;
  for (const auto& [position, hash] : TRY(ChunksOf(last.pack, chunks_left))) gone.push_back(hash);
  return Forget(last.pack, gone);
}

Result<std::optional<PackSlot>> BlobTable::LastChunkBelow(std::uint64_t pack) {
  const auto rows = TRY(index_.Read([&](Database& database) {
    return database.Rows<std::uint64_t, std::uint64_t>(
        "SELECT pack, position FROM blobs WHERE pack <= ? ORDER BY pack DESC, position DESC LIMIT 1",
        std::min<std::uint64_t>(pack - 1, INT64_MAX));
  }));
  if (rows.empty()) return std::nullopt;
  return std::make_from_tuple<PackSlot>(rows[0]);
}

Result<BlobTable::Chunks> BlobTable::ChunksOf(std::uint64_t pack, std::uint64_t first_position) {
  const auto rows = TRY(index_.Read([&](Database& database) {
    return database.Rows<std::uint64_t, Bytes>("SELECT position, hash FROM blobs WHERE pack = ? AND position >= ?",
                                               pack, first_position);
  }));
  Chunks chunks;
  for (const auto& [position, hash] : rows) chunks.emplace_back(position, TRY(Decode<Hash>(hash, "hash in the index")));
  return chunks;
}

Result<bool> BlobTable::Contains(const Hash& hash) {
  if (FindUnwritten(hash)) return true;
  return index_.Read([&](Database& database) { return IsIndexed(database, hash); });
}

std::optional<Blob> BlobTable::FindUnwritten(const Hash& hash) {
  const std::lock_guard lock(mutex_);
  for (const Group* group : {&gathering_, &writing_}) {
    if (const auto found = group->find(hash); found != group->end()) return found->second.blob;
  }
  return std::nullopt;
}

Result<> BlobTable::Flush() {
  const std::lock_guard one_at_a_time(flush_mutex_);
  std::unique_lock lock(mutex_);
  if (gathering_.empty()) return {};
  writing_ = std::exchange(gathering_, {});
  gathered_bytes_ = 0;
  lock.unlock();
  const Result<> written = index_.Write(kUnsynced, [&](Database& database) { return WriteGroup(database, writing_); });
  lock.lock();
  writing_.clear();
  return written;
}

// The pack is written inside the transaction. So to whoever else is in one, a pack that no row names is garbage.
Result<> BlobTable::WriteGroup(Database& database, const Group& group) {
  std::vector<Hash> hashes;
  std::vector<ByteView> chunks;
  for (const auto& [hash, unwritten] : group) {
    if (TRY(IsIndexed(database, hash))) continue;
    const Blob& blob = unwritten.blob;
    TRY(NotePut(database, hash, unwritten.is_held ? 0 : MillisecondsSince1970()));
    if (blob.bytes().size() == kChunkBytes) {
      hashes.push_back(hash);
      chunks.push_back(blob.bytes());
    } else {
      TRY(database.Run("INSERT INTO blobs(hash, bytes) VALUES(?, ?)", hash, blob.bytes()));
    }
  }
  if (chunks.empty()) return {};
  const std::uint64_t pack = TRY(packs_.Write(chunks));
  for (std::size_t position = 0; position < hashes.size(); ++position) {
    TRY(database.Run("INSERT INTO blobs(hash, pack, position) VALUES(?, ?, ?)", hashes[position], pack, position));
  }
  return {};
}

Result<> BlobTable::Forget(std::uint64_t pack, std::span<const Hash> hashes) {
  if (hashes.empty()) return {};
  std::uint64_t forgotten = 0;
  TRY(index_.RecordDamage([&](Database& database) -> Result<> {
    forgotten = 0;
    for (const Hash& hash : hashes) {
      // Since it was read, it may have been collected and put again somewhere else.
      if (!TRY(database.Any("DELETE FROM blobs WHERE hash = ? AND ifnull(pack, 0) = ? RETURNING 1", hash, pack)))
        continue;
      TRY(MarkIncomplete(database, hash.bytes));
      ++forgotten;
    }
    return pack != 0 && forgotten > 0 ? NoteDoubted(packs_.vault_folder(), pack) : Result<>();
  }));
  damaged_blobs_ += forgotten;
  return {};
}

Result<> BlobTable::TakeBack(std::uint64_t pack, std::span<const Hash> chunks) {
  return index_.Write(kSynced, [&](Database& database) -> Result<> {
    // Such a file was salvaged without a part of its own index, which may be any of these.
    const bool has_unlisted_file =
        TRY(database.Any("SELECT 1 FROM files JOIN pins ON pins.file = id WHERE NOT whole AND NOT EXISTS (SELECT 1 "
                         "FROM contents WHERE contents.file = id) LIMIT 1"));
    for (std::size_t position = 0; position < chunks.size(); ++position) {
      const Hash& hash = chunks[position];
      if (TRY(IsIndexed(database, hash))) continue;
      if (!TRY(database.Any("SELECT 1 FROM contents WHERE hash = ? LIMIT 1", hash))) {
        if (!has_unlisted_file) continue;
        TRY(NotePut(database, hash, kUntilAllIsRead));
      }
      // A salvage may have named what was there instead. To collect that would punch out this.
      const auto displaced =
          TRY(database.Rows<Bytes>("DELETE FROM blobs WHERE pack = ? AND position = ? RETURNING hash", pack, position));
      for (const auto& [other] : displaced) TRY(MarkIncomplete(database, other));
      TRY(database.Run("INSERT INTO blobs(hash, pack, position) VALUES(?, ?, ?)", hash, pack, position));
    }
    return {};
  });
}

Result<> BlobTable::Collect(std::uint64_t cutoff_ms, const Unread& unread,
                            const std::function<std::vector<Hold::Key>()>& list_held) {
  std::unique_lock collecting(collect_mutex_);
  const std::vector<Hold::Key> held = list_held();
  Bytes last_suspect{0};  // Before every hash.
  std::vector<std::tuple<Bytes>> suspects;
  std::vector<std::tuple<std::uint64_t, std::uint64_t>> deleted;
  const auto step = [&](Database& database, std::uint64_t most_rows) -> Result<bool> {
    for (const auto& [hash, ms] : reused_ms_) TRY(NotePut(database, hash, ms));
    suspects =
        TRY(database.Rows<Bytes>("SELECT hash FROM suspects WHERE hash > ? AND put_ms <= ? ORDER BY hash LIMIT ?",
                                 last_suspect, cutoff_ms, most_rows));
    deleted.clear();
    for (const auto& [hash] : suspects) {
      if (std::ranges::binary_search(held, Hold::KeyOf(hash))) continue;
      const auto slots =
          TRY(database.Rows<std::uint64_t, std::uint64_t>("DELETE FROM blobs WHERE hash = ?1 AND NOT EXISTS (SELECT 1 "
                                                          "FROM contents WHERE hash = ?1) RETURNING pack, position",
                                                          hash));
      deleted.insert(deleted.end(), slots.begin(), slots.end());
      TRY(database.Run("DELETE FROM suspects WHERE hash = ?", hash));
    }
    return suspects.size() == most_rows;
  };
  std::vector<PackSlot> freed;
  std::set<std::uint64_t> thinned;
  // Synced before any space is given back, or a power cut could bring back rows that name holes.
  const Result<> collected = index_.DeleteInSteps(kSynced, step, [&] {
    reused_ms_.clear();
    if (!suspects.empty()) last_suspect = std::get<0>(suspects.back());
    if (!deleted.empty()) ++deletions_;
    for (const auto& [pack, position] : deleted) {
      if (pack != 0) freed.push_back({pack, position}), thinned.insert(pack);
    }
  });
  collecting.unlock();

  std::vector<std::uint64_t> garbage;
  TRY(index_.Write(kUnsynced, [&](Database& database) -> Result<> {
    garbage = TRY(FindGarbagePacks(database, unread, thinned));
    return {};
  }));
  for (const std::uint64_t pack : garbage) packs_.Remove(pack);
  for (const PackSlot slot : freed) packs_.Free(slot);
  return collected;
}

Result<std::vector<std::uint64_t>> BlobTable::FindGarbagePacks(Database& database, const Unread& unread,
                                                               const std::set<std::uint64_t>& thinned) {
  // Or they would be some other vault's.
  TRY(packs_.CheckFolder());
  if (!unread.old_indexes.empty()) return {};  // It may name a pack that was missing at the salvage.
  const std::filesystem::path vault = packs_.vault_folder();
  const std::set<std::uint64_t> doubted = TRY(ListDoubted(vault));
  std::vector<std::uint64_t> unnamed;
  for (const std::uint64_t pack : TRY(packs_.List())) {
    if (!unread.packs.contains(pack) && !TRY(IsNamed(database, pack))) unnamed.push_back(pack);
  }
  if (doubted.empty() && unnamed.empty()) return {};
  if (!TRY(LacksAnything(database))) {
    for (const std::uint64_t pack : doubted) EndDoubt(vault, pack);
    return unnamed;
  }
  // One that we have not just emptied may have been away during a salvage that could not read its rows either.
  std::vector<std::uint64_t> garbage;
  for (const std::uint64_t pack : unnamed) {
    if (doubted.contains(pack)) continue;
    if (thinned.contains(pack)) garbage.push_back(pack);
    if (!thinned.contains(pack)) std::ignore = NoteDoubted(vault, pack);
  }
  return garbage;
}

}  // namespace tine
