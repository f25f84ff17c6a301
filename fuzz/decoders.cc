// Raw bytes into the frame reader, and into the decoder of everything that is sent or stored.

#include "base/check.h"
#include "cluster/catalog/courier.h"
#include "compute/engine/wire.h"
#include "data/workspace/recipe.h"
#include "execute/task/event.h"
#include "net/frame.h"
#include "net/node_status.h"
#include "target.h"

namespace tine::fuzz {
namespace {

void ReadFrames(ByteView stream) {
  FrameReader reader;
  while (!stream.empty()) {
    const MutableByteView space = reader.Space();
    const std::size_t size = std::min(space.size(), stream.size());
    std::ranges::copy(stream.first(size), space.begin());
    stream = stream.subspan(size);
    const Result<std::optional<WireFrame>> frame = reader.Filled(size);
    if (!frame) return;
    if (*frame) std::ignore = CheckHello(**frame);
  }
}

// Whatever is accepted must have one encoding, or two nodes could hash one value differently.
template <class T>
void RoundTrip(ByteView bytes) {
  T value{};
  if (!Decoder(bytes).Get(value)) return;
  const Bytes encoded = Encode(value);
  CHECK(Encode(Decode<T>(encoded, "value").value()) == encoded);
  // Whatever was added, the rest reads as it does to a release that knows of none.
  const Bytes fixed = EncodeFixed(value);
  if (const Result<T> bare = Decode<T>(fixed, "value")) CHECK(Encode(*bare) == fixed);
}

// Raw bytes seldom make a whole record, so this puts any added fields in front of one that is sound.
template <class T>
void AddFields(ByteView section) {
  const Bytes bytes = Encode(kAddedFieldsMark, section, T{});
  RoundTrip<T>(bytes);
  CHECK(Decoder(bytes).SkipAddedFields().size() <= bytes.size());
  if (const Result<T> value = Decode<T>(bytes, "value")) CHECK(EncodeFixed(*value) == Encode(T{}));
}

void ReadHello(ByteView body) { std::ignore = CheckHello({FrameKind::kHello, Channel{}, ToBytes(body)}, "a"); }

constexpr std::array kReaders = {
    ReadFrames,
    RoundTrip<engine::Mail>,
    RoundTrip<engine::Cargo>,
    RoundTrip<UserRequest>,
    RoundTrip<PeerRequest>,
    RoundTrip<RunNews>,
    RoundTrip<NodeStatus>,
    RoundTrip<Manifest>,
    RoundTrip<InputLog>,
    RoundTrip<TaskEvent>,
    RoundTrip<Recipe>,
    RoundTrip<StoredEntry>,
    RoundTrip<ClusterConfig>,
    AddFields<RunEntry>,
    AddFields<Manifest>,
    AddFields<TaskResult>,
    AddFields<NodeStatus>,
    ReadHello,
};

}  // namespace

void Try(ByteView input) {
  if (!input.empty()) kReaders[input[0] % kReaders.size()](input.subspan(1));
}

}  // namespace tine::fuzz
