#pragma once

#include "schedule/spread.h"
#include "schedule/tasks.h"

namespace tine::schedule {

// Answers the question "where is this blob?" for the tasks that this node has run and their children; and when a
// child's blobs turn out to be lost, has the asker make them again. See Fetches for the asker's side.
class Directory {
 public:
  Directory(Link& link, Tasks& tasks, Fetches& fetches) : link_(link), tasks_(tasks), fetches_(fetches) {}

  void OnWant(NodeId from, const Want& want);
  void OnStored(const Hash& hash);
  void OnSavedMissing(const Hash& hash, const Error& error);

 private:
  Hint AnswerForOwn(const Want& want);
  bool Oversees(const Want& want) const;
  Hint AnswerForChild(NodeId from, const Want& want);

  Link& link_;
  Tasks& tasks_;
  Fetches& fetches_;
  Spread spread_{link_};
  std::map<TaskId, int> denials_;
};

}  // namespace tine::schedule
