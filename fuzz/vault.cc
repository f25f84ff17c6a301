// A vault whose index and packs have rotted. It may lose a run, but never gives back a different one.

#include "runs/vault/vault.h"

#include "choices.h"
#include "target.h"

namespace tine::fuzz {
namespace {

constexpr RunId kRun{1};

Bytes Contents() {
  Bytes bytes(2 * kChunkBytes + 100);
  bytes[0] = 1;
  return bytes;
}

Manifest Fill(Vault& vault) {
  Manifest manifest = {.id = kRun};
  manifest.spec.job.program = WriteFile(vault, Contents()).value();
  CHECK(vault.SaveManifest(manifest));
  return manifest;
}

// SQLite keeps its rows at the end of each page, and their offsets at the start.
void Rot(const std::filesystem::path& path, Choices& choices) {
  constexpr std::size_t kPageBytes = 4096;
  Bytes bytes = ReadWhole(path);
  for (std::size_t count = choices.Below(8); count > 0 && !bytes.empty(); --count) {
    const std::size_t at = choices.Below(bytes.size() / kPageBytes + 1) * kPageBytes + choices.Below(512) - 384;
    bytes[at % bytes.size()] = choices.Below(256);
  }
  if (choices.OneIn(16)) bytes.resize(choices.Below(bytes.size() + 1));
  WriteWhole(path, bytes);
}

}  // namespace

void Try(ByteView input) {
  Choices choices(input);
  const std::filesystem::path folder = FreshFolder();
  const Manifest saved = Fill(*Vault::Open(folder).value());
  Rot(folder / "index.db", choices);
  for (const auto& pack : std::filesystem::directory_iterator(folder / "packs")) Rot(pack, choices);

  std::ignore = Vault::IsDamaged(folder);
  const Result<std::unique_ptr<Vault>> opened = Vault::Open(folder);
  if (!opened) return;
  Vault& vault = **opened;
  if (const Result<Manifest> loaded = vault.LoadManifest(kRun)) CHECK(Encode(*loaded) == Encode(saved));
  if (const Result<Bytes> read = FileReader(vault, saved.spec.job.program).ReadAll()) CHECK(*read == Contents());
  std::ignore = vault.ListManifests();
  std::ignore = WriteFile(vault, Contents());
  std::ignore = vault.SaveManifest(saved);
  std::ignore = vault.RemoveManifest(kRun);
  std::ignore = vault.Collect({});
}

}  // namespace tine::fuzz
