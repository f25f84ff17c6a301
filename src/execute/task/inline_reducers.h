#pragma once

#include <span>
#include <vector>

#include "data/workspace/reducer.h"
#include "execute/task/undo_log.h"

namespace tine {

// The reducers of a fork whose children run inline. Where one of these is false, the host must be promoted.
class InlineReducers {
 public:
  explicit InlineReducers(std::vector<Reducer> reducers)
      : reducers_(std::move(reducers)), places_(PlacesOf(reducers_)) {}

  const std::vector<Reducer>& all() const { return reducers_; }
  const RangeSet& places() const { return places_; }
  // Each child costs a pass over all of them.
  bool are_small() const;

  // Fills the places for the children. It is no write of anybody's, and must be unwound after them.
  Result<bool> ShowIdentities(UndoLog& log) const;
  // A child's lines, less its contributions.
  std::vector<ResultLine> WithoutContributions(std::span<const ResultLine> lines) const;
  // Combines the contributions among a child's lines with what its parent has.
  Result<bool> Combine(std::span<const ResultLine> lines, UndoLog& log) const;

 private:
  std::vector<Reducer> reducers_;
  RangeSet places_;
};

}  // namespace tine
