#include "base/codec.h"

namespace tine {
namespace {

// Each is a number and its bytes, and the numbers rise.
bool AreAddedFields(ByteView bytes) {
  Decoder fields(bytes);
  std::optional<std::size_t> last;
  do {
    std::pair<std::size_t, ByteView> field;
    if (!fields.Get(field) || field.first <= last) return false;
    last = field.first;
  } while (!fields.done());
  return true;
}

}  // namespace

void Encoder::NoteStruct(ByteView added_fields) {
  Append(added_, Encode(std::exchange(structs_passed_, 0) - 1, added_fields));
}

void Encoder::InsertAddedFields(std::size_t at) {
  const Bytes section = Encode(kAddedFieldsMark, std::exchange(added_, {}));
  out_.insert(out_.begin() + static_cast<std::ptrdiff_t>(at), section.begin(), section.end());
}

ByteView Decoder::SkipAddedFields() {
  Decoder past = *this;
  if (!AtAddedFields() || !past.BeginAddedFields()) return {};
  return TakeBytes(in_.size() - past.in_.size());
}

bool Decoder::BeginAddedFields() {
  TakeBytes(kAddedFieldsMark.size());
  return Get(added_) && FindNextStruct();
}

bool Decoder::PassStruct(ByteView& added) {
  if (structs_to_added_-- > 0) return true;
  Decoder section(added_);
  if (!section.Get(added) || !AreAddedFields(added)) return false;
  added_ = section.in_;
  structs_to_added_ = kNever;
  return added_.empty() || FindNextStruct();
}

bool Decoder::FindNextStruct() {
  Decoder section(added_);
  if (!section.Get(structs_to_added_) || structs_to_added_ == kNever) return false;
  added_ = section.in_;
  return true;
}

}  // namespace tine
