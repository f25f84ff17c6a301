#pragma once

#include <vector>

#include "data/workspace/snapshot.h"

namespace tine {

// A block's contents, described without having them. A join only adds an edit to a recipe; the bytes are brought
// together by whoever reads the block, if anyone does.
struct Recipe {
  Leaf base;  // Zeros, a blob of one block, or a block of an overlay.
  std::vector<Edit> edits;
  TINE_FIELDS(base, edits)
  bool Valid() const { return base.is_recipe == base.overlaid.has_value(); }

  void Add(Edit edit);
  // Leaves out what later edits overwrite.
  void Prune();
  // The blobs that Materialize reads; but of an overlay, only the first.
  std::vector<Ref> Ingredients() const;
  Result<> Materialize(BlockSource& source, Block& out) const;
};

// Of any leaf: one that can be a base has a recipe with no edits.
Result<Recipe> ReadRecipe(BlobSource& source, const Leaf& leaf);

// Calls `visit(ref, size_bytes, is_description)` for the blobs that a leaf is made from, perhaps more than once. It
// reads only descriptions, and leaves out what one names if `visit` returns false for it. An overlay names all its
// blocks.
using IngredientVisitor = std::function<bool(const Ref&, std::size_t, bool)>;
Result<> ForEachIngredient(BlobSource& source, const Leaf& leaf, const IngredientVisitor& visit);

}  // namespace tine
