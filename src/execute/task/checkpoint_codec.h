// Turns the objects that hold a task's state into blobs, and back. See base/checkpointed.h for how a class takes part,
// and docs/formats/checkpoint.md for the layout.
#pragma once

#include <unordered_set>

#include "base/checkpointed.h"
#include "data/workspace/free_log.h"
#include "execute/task/attempt_blobs.h"
#include "execute/task/checkpoint.h"

namespace tine {

struct CheckpointAccess {
  template <class T>
  static auto MembersOf(T& object) -> decltype(object.SavedMembers()) {
    return object.SavedMembers();
  }
  static void SaveRest(auto& object, CheckpointWriter& writer) {
    if constexpr (requires { object.SaveRest(writer); }) object.SaveRest(writer);
  }
  static bool RestoreRest(auto& object, CheckpointReader& reader) {
    if constexpr (requires { object.RestoreRest(reader); }) return object.RestoreRest(reader);
    return true;
  }
};

template <class T>
concept Checkpointed = requires(T& object) { CheckpointAccess::MembersOf(object); };

template <class T, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsA<Template<Arguments...>, Template> = true;

// Hands a keeper one checkpoint's blobs. After an error it does nothing more, and Finish returns that.
class CheckpointWriter {
 public:
  // Without a keeper it only adds up sizes.
  CheckpointWriter(AttemptBlobs& blobs, CheckpointKeeper* keeper) : blobs_(blobs), keeper_(keeper) {}

  // They are not changed.
  void Put(auto&&... values) { (PutOne(values), ...); }

  // Each makes a blob part of the checkpoint. Its hash is for the caller to Put.
  Hash AddBlob(ByteView bytes);
  void AddChunk(const Hash& hash, bool is_whole) { AddOwnBlob(hash, /*is_chunk=*/is_whole); }
  // False, if the keeper does not have it.
  bool Retain(const Hash& hash) { return keeper_->Retain(hash); }

  void Note(Result<> step);
  bool has_failed() const { return !status_; }
  bool is_estimating() const { return keeper_ == nullptr; }
  void CountBytes(std::uint64_t size_bytes) { added_bytes_ += size_bytes; }
  std::uint64_t added_bytes() const { return added_bytes_; }
  std::uint64_t estimated_chunk_bytes() const { return estimated_chunk_bytes_; }  // Among those.

  // Returns Checkpoint::contents.
  Result<Hash> Finish();

 private:
  // A part ends where a long table's keys pass a multiple of this, so most parts are the same as the last time.
  static constexpr std::uint64_t kKeysPerPart = 512;
  static constexpr std::size_t kLeastPartBytes = 4096;

  template <class Given>
  void PutOne(Given& value) {
    using T = std::remove_const_t<Given>;
    const auto put_all = [this](auto&... members) { this->Put(members...); };
    if constexpr (Checkpointed<T>) {
      std::apply(put_all, CheckpointAccess::MembersOf(value));
      CheckpointAccess::SaveRest(value, *this);
    } else if constexpr (HasFields<T>) {
      std::apply(put_all, value.Fields());
      if constexpr (HasAddedFields<T>) std::apply(put_all, value.AddedFields());
      if constexpr (std::is_same_v<T, Ref>) PutBlobOf(value);
    } else if constexpr (std::is_same_v<T, Bytes>) {
      PutBytes(value);
    } else if constexpr (kIsA<T, std::vector> || kIsA<T, std::unordered_set> || kIsA<T, std::map>) {
      PutTable(value);
    } else if constexpr (kIsA<T, std::pair>) {
      Put(value.first, value.second);
    } else if constexpr (kIsA<T, std::optional> || kIsA<T, std::shared_ptr>) {
      part_.Put(static_cast<bool>(value));
      if (value) Put(*value);
    } else if constexpr (kIsA<T, std::variant>) {
      part_.Put(value.index());
      std::visit(put_all, value);
    } else if constexpr (std::is_same_v<T, FreeLog>) {
      Put(value.Within({{{0, abi::kMemoryLimit}}}));  // Only a task that has forked stamps them.
    } else if constexpr (!std::is_same_v<T, std::monostate>) {
      part_.Put(value);
    }
  }

  void PutTable(auto& table) {
    part_.Put(table.size());
    if (table.size() > kKeysPerPart) EndPart();
    std::uint64_t key = 0;
    for (auto& element : table) {
      const std::uint64_t last_key = key++;
      if constexpr (requires { static_cast<std::uint64_t>(element.first); }) {
        key = static_cast<std::uint64_t>(element.first);
      }
      if (key / kKeysPerPart != last_key / kKeysPerPart && part_.size_bytes() >= kLeastPartBytes) EndPart();
      Put(element);
    }
  }

  void AddOwnBlob(const Hash& hash, bool is_chunk);
  void PutBlobOf(const Ref& ref);
  void PutBytes(ByteView bytes);
  void EndPart();

  AttemptBlobs& blobs_;
  CheckpointKeeper* const keeper_;
  Encoder part_;
  std::vector<Hash> parts_;
  std::uint64_t added_bytes_ = 0;
  std::uint64_t estimated_chunk_bytes_ = 0;
  Result<> status_;
};

// Reads what a CheckpointWriter was given, in the same order, and trusts none of it. The task's own blobs go back into
// the run's cache.
class CheckpointReader {
 public:
  CheckpointReader(AttemptBlobs& blobs, BlobSource& source);

  // Opens it, if it is of this build and begins with that label.
  Result<> OpenAs(const Checkpoint& head, const Hash& label);

  // All of these return false, or nothing, if they fail.
  bool Open(const Hash& contents);
  // Each must be as it was constructed.
  bool Get(auto&... values) { return (GetOne(values) && ...); }
  std::optional<Blob> ReadBlob(const Hash& hash);
  bool RestoreChunk(const Hash& hash, std::size_t size_bytes);
  // For a step that can fail through no fault of the checkpoint's.
  bool Note(Result<> step);
  bool done() const { return decoder_.done(); }

  // After a failure. Its code is kBadCheckpoint, unless it was such a step.
  Error error() const;

 private:
  template <class T>
  bool GetOne(T& value) {
    const auto get_all = [this](auto&... members) { return this->Get(members...); };
    if constexpr (Checkpointed<T>) {
      return std::apply(get_all, CheckpointAccess::MembersOf(value)) && CheckpointAccess::RestoreRest(value, *this);
    } else if constexpr (HasFields<T>) {
      bool got = std::apply(get_all, value.Fields());
      if constexpr (HasAddedFields<T>) got = got && std::apply(get_all, value.AddedFields());
      if constexpr (requires { value.Valid(); }) got = got && value.Valid();
      if constexpr (std::is_same_v<T, Ref>) got = got && GetBlobOf(value);
      if constexpr (std::is_same_v<T, Edit>) got = got && FitsItsMask(value);
      return got;
    } else if constexpr ((kIsA<T, std::vector> && !std::is_same_v<T, Bytes>) || kIsA<T, std::unordered_set> ||
                         kIsA<T, std::map>) {
      return GetTable(value);
    } else if constexpr (kIsA<T, std::pair>) {
      return Get(value.first, value.second);
    } else if constexpr (kIsA<T, std::optional> || kIsA<T, std::shared_ptr>) {
      return GetNullable(value);
    } else if constexpr (kIsA<T, std::variant>) {
      return GetVariant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (std::is_same_v<T, FreeLog>) {
      return GetFrees(value);
    } else if constexpr (std::is_same_v<T, std::monostate>) {
      return true;
    } else {
      return decoder_.Get(value);
    }
  }

  template <class T>
  bool GetTable(T& table) {
    std::size_t count = 0;
    if (!decoder_.Get(count)) return false;
    table.clear();
    for (std::size_t i = 0; i < count; ++i) {
      if (!Afford(sizeof(typename T::value_type))) return false;
      if constexpr (kIsA<T, std::map>) {
        typename T::key_type key{};
        if (!Get(key)) return false;
        const auto [at, is_new] = table.emplace(std::move(key), Blank<typename T::mapped_type>());
        if (!is_new || !Get(at->second)) return false;
      } else {
        auto element = Blank<typename T::value_type>();
        if (!Get(element)) return false;
        table.insert(table.end(), std::move(element));
      }
    }
    return true;
  }

  template <class T>
  bool GetNullable(T& value) {
    bool is_present = false;
    if (!decoder_.Get(is_present)) return false;
    if (!is_present) {
      value.reset();
      return true;
    }
    if constexpr (kIsA<T, std::optional>) {
      value.emplace();
    } else {
      value = std::make_shared<typename T::element_type>();
    }
    return Get(*value);
  }

  template <std::size_t... I>
  bool GetVariant(auto& value, std::index_sequence<I...> /*indices*/) {
    std::size_t index = 0;
    return decoder_.Get(index) && ((index == I && Get(value.template emplace<I>())) || ...);
  }

  template <class T>
  T Blank() {
    if constexpr (Checkpointed<T> && !std::is_default_constructible_v<T>) {
      return T(blobs_);
    } else {
      return T{};
    }
  }

  // Returns its size.
  std::optional<std::size_t> RestoreOwnBlob(const Hash& hash);
  bool GetBlobOf(const Ref& ref);
  bool GetFrees(FreeLog& log);
  bool FitsItsMask(const Edit& edit) const;
  bool Afford(std::size_t size_bytes);
  // The blobs whose hashes those are, end to end.
  std::optional<Bytes> ReadListed(ByteView hashes);

  AttemptBlobs& blobs_;
  BlobSource& source_;
  std::uint64_t room_bytes_;  // So that no checkpoint can have its run aborted for want of memory.
  Bytes parts_;
  Decoder decoder_{{}};
  std::size_t last_own_blob_bytes_ = 0;
  std::optional<Error> error_;
};

Error BadCheckpoint(std::string_view why);

// What a checkpoint's tables begin with. It ties them to their head, their run and their task.
struct RunContext;
Hash LabelOf(const Checkpoint& head, const RunContext& run, const TaskSpec& task);

}  // namespace tine
