#include "toolchain/compiler/skip/plan.h"

#include <ranges>

#include "toolchain/compiler/skip/grouping.h"

namespace tine::skip {
namespace {

// The order in which statements must stay.
class Dependences {
 public:
  explicit Dependences(const Cells& cells) : cells_(cells), representatives_(cells.Representatives()) {}

  void Add(int statement, const Effects& effects, Work& work) {
    for (const CellId cell : effects.reads) {
      History& history = histories_[representatives_[cell]];
      if (!history.readers.empty() && history.readers.back() != statement) work.kin.push_back(history.readers.back());
      Read(statement, history, work);
    }
    for (const CellId cell : effects.writes) {
      History& history = histories_[representatives_[cell]];
      // Each of two writers would undo the other's change, unless both only change their own part.
      history.was_replaced |= !std::ranges::binary_search(effects.early_reads, cell) &&
                              !std::ranges::binary_search(effects.array_writes, cell);
      const bool renews_setting =
          effects.reach != Reach::kNothing && cells_[cell].local != nullptr && cells_[cell].name.empty();
      if (history.was_replaced && history.writer >= 0 && !renews_setting) work.partners.push_back(history.writer);
      Write(statement, history, work);
    }
    for (const CellId cell : effects.stray_reads) Read(statement, histories_[representatives_[cell]], work);
    for (const CellId cell : effects.stray_writes) {
      History& history = histories_[representatives_[cell]];
      FollowAllUses(history, work);
      history.stray_writer = statement;
    }
    const auto is_signal = [&](CellId cell) { return cells_[cell].local == nullptr; };
    if (effects.reach == Reach::kAnything) {
      Write(statement, outside_, work);
    } else if (effects.reach == Reach::kLooks || llvm::any_of(effects.reads, is_signal) ||
               llvm::any_of(effects.writes, is_signal)) {
      Read(statement, outside_, work);
    }
    for (std::vector<int>* list : {&work.after, &work.partners, &work.kin}) {
      llvm::sort(*list);
      list->erase(std::unique(list->begin(), list->end()), list->end());
      std::erase(*list, statement);
    }
  }

 private:
  struct History {
    int writer = -1;
    int stray_writer = -1;
    std::vector<int> readers;  // Since the later of those.
    bool was_replaced = false;
  };

  static void FollowWriters(const History& history, Work& work) {
    for (const int writer : {history.writer, history.stray_writer}) {
      if (writer >= 0) work.after.push_back(writer);
    }
  }

  static void FollowAllUses(History& history, Work& work) {
    FollowWriters(history, work);
    llvm::append_range(work.after, std::exchange(history.readers, {}));
  }

  static void Read(int statement, History& history, Work& work) {
    FollowWriters(history, work);
    history.readers.push_back(statement);
  }

  static void Write(int statement, History& history, Work& work) {
    FollowAllUses(history, work);
    history.writer = statement;
  }

  const Cells& cells_;
  std::vector<CellId> representatives_;
  llvm::DenseMap<CellId, History> histories_;
  History outside_;
};

// A temporary changes when what it is made from does.
class Activities {
 public:
  Activities(const Cells& cells, ActivityProfile& profile) : of_cell_(cells.size()), is_known_(cells.size()) {
    for (CellId id = 0; id < cells.size(); ++id) {
      const Cell& cell = cells[id];
      if (cell.is_memory) {
        is_known_[id] = true;
      } else if (id > 0 && cell.name.data() == cells[id - 1].name.data() && cell.scope == cells[id - 1].scope) {
        of_cell_[id] = of_cell_[id - 1];
        is_known_[id] = is_known_[id - 1];
      } else if (const auto known = profile.Of(cells.scopes()[cell.scope], cell.name)) {
        of_cell_[id] = *known;
        is_known_[id] = true;
      }
    }
  }

  Activity Propagate(const Effects& effects) {
    Activity activity;
    if (effects.always_reaches) return activity.set();
    for (const CellId cell : effects.reads) activity |= of_cell_[cell];
    for (const CellId cell : effects.writes) {
      if (!is_known_[cell]) of_cell_[cell] |= activity;
    }
    for (const CellId cell : effects.writes) activity |= of_cell_[cell];
    return activity;
  }

 private:
  std::vector<Activity> of_cell_;
  std::vector<bool> is_known_;
};

// A variable that any unproved code uses cannot be followed. False if there was one more such, so that this must be
// done again.
bool FindEffects(std::vector<std::vector<Step>>& steps, Helpers& helpers, Cells& cells) {
  bool is_final = true;
  for (Step& step : std::views::join(steps)) {
    step.effects = EffectsOf(step.statement, helpers, cells);
    for (const llvm::Instruction* instruction : step.effects.reaching) {
      for (llvm::AllocaInst* local : LocalsUsedBy(*instruction)) is_final &= !cells.GiveUpOn(*local);
    }
  }
  return is_final;
}

// A scratch array is cleared and then set, as for a decoder. Compared store by store, it would change in every run.
// False if there was one more such, so that the effects must be found again.
bool FindScratchArrays(const std::vector<std::vector<Step>>& steps, Cells& cells) {
  llvm::DenseSet<CellId> written_plainly;
  llvm::DenseMap<CellId, int> store_counts;  // By an array's first cell.
  for (const Step& step : std::views::join(steps)) {
    written_plainly.insert(step.effects.plain_writes.begin(), step.effects.plain_writes.end());
    for (const ArrayStore& store : step.effects.array_stores) ++store_counts[store.cells.front()];
  }
  bool is_final = true;
  for (const auto& [statement, effects] : std::views::join(steps)) {
    for (const ArrayStore& store : effects.array_stores) {
      const CellId first = store.cells.front();
      if (cells[first].is_memory) continue;
      const bool always_stores = store.is_on_every_path && statement.guards.empty();
      if ((always_stores && store_counts[first] > 1) ||
          llvm::all_of(store.cells, [&](CellId cell) { return written_plainly.contains(cell); })) {
        is_final &= !cells.CompareAsWhole(first);
      }
    }
  }
  return is_final;
}

}  // namespace

std::uint64_t WeightOf(const Chunk& chunk) {
  double weight = 0;
  for (const Step& step : chunk) weight += step.effects.weight;
  return static_cast<std::uint64_t>(weight);
}

void PlanChunks(std::vector<Segment>& segments, Helpers& helpers, Cells& cells, ActivityProfile& profile) {
  std::vector<std::vector<Step>> steps(segments.size());
  for (auto [segment, own] : llvm::zip(segments, steps)) {
    for (Statement& statement : std::exchange(segment.statements, {}))
      own.push_back({.statement = std::move(statement)});
  }
  while (!FindEffects(steps, helpers, cells) || !FindScratchArrays(steps, cells)) continue;
  Activities activities(cells, profile);
  for (const Step& step : std::views::join(steps)) activities.Propagate(step.effects);
  for (auto [segment, own] : llvm::zip(segments, steps)) {
    Dependences dependences(cells);
    std::vector<Work> works;
    for (const auto& [number, step] : llvm::enumerate(own)) {
      works.push_back({.weight = step.effects.weight, .activity = activities.Propagate(step.effects)});
      dependences.Add(static_cast<int>(number), step.effects, works.back());
    }
    for (const std::vector<int>& group : Group(works)) {
      Chunk& chunk = segment.chunks.emplace_back();
      for (const int number : group) chunk.push_back(std::move(own[number]));
    }
  }
}

}  // namespace tine::skip
