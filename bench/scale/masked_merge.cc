// How fast one core merges a block that eight children share, by the code that a node uses: from the recipe's encoding
// and its parts to the finished block. The parts are new, and far larger than the processor's caches. Prints GB/s of
// merged bytes.
#include <ctime>
#include <random>

#include "../../examples/flags.h"
#include "base/check.h"
#include "data/workspace/recipe.h"
#include "data/workspace/test_blobs.h"
#include "sharing.h"

namespace tine {
namespace {

double CpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Where a block would be if it were part of one long array.
std::uint8_t* AsPartOfArray(Block& contents, BlockIndex block) { return contents.data() - StartOf(block); }

Ref MakeRecipe(const Noise& noise, const Sharing& sharing, BlockIndex block, TestBlobs& blobs) {
  Block contents;
  noise.Fill(AsPartOfArray(contents, block), StartOf(block), StartOf(block + 1));
  Recipe recipe;
  for (std::uint64_t sharer = 0; sharer < Sharing::kSharers; ++sharer) {
    Bitmap written;
    sharing.ForEachPiece(sharer, StartOf(block), StartOf(block + 1), [&](std::uint64_t begin, std::uint64_t end) {
      written.Set(begin - StartOf(block), end - StartOf(block));
    });
    recipe.Add(Edit::Of(block, Mask(written), contents, blobs).value());
  }
  return blobs.Make(Encode(recipe)).value();
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  using namespace tine;
  Flags flags(argc, argv);
  const Noise noise(std::random_device{}());
  const Sharing sharing{flags.Number("--interleave", 1), flags.Switch("--shuffle"), noise};
  const auto end = BlockOf(flags.Number("--bytes", 512 << 20));
  flags.RejectTheRest();

  TestBlobs blobs;
  std::vector<std::pair<BlockIndex, Ref>> recipes;
  for (BlockIndex block{0}; block < end; ++block) recipes.emplace_back(block, MakeRecipe(noise, sharing, block, blobs));
  std::ranges::shuffle(recipes, std::mt19937());

  double seconds = 0;
  alignas(64) Block merged;
  for (const auto& [block, recipe] : recipes) {
    const double start = CpuSeconds();
    CHECK(Decode<Recipe>(blobs.Get(recipe)->bytes(), "recipe")->Materialize(blobs, merged).has_value());
    seconds += CpuSeconds() - start;
    noise.Check(AsPartOfArray(merged, block), StartOf(block), StartOf(block + 1));
  }
  std::printf("%.3f\n", static_cast<double>(StartOf(end)) / seconds / 1e9);
}
