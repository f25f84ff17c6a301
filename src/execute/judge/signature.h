// Which errors are the same but for their numbers. journal/signatures.md has the reasons.
#pragma once

#include <string>
#include <unordered_map>
#include <vector>

namespace tine {

// `reason` with '#' for each number, address and task, so that one bug has one signature whichever seed met it. The
// line of a FILE:LINE is kept, since it tells bugs apart. So is a word, such as "add", that only may be hexadecimal.
// The folders of a file are left out.
std::string SignatureOf(const std::string& reason);

// The same, with '#' only for what is surely a number. To add it to Signatures is to add `reason`.
std::string EvidenceIn(const std::string& reason);

// The signatures of errors that are compared with each other. Here such a word is a number if another of them is the
// same but for having a number in its place.
class Signatures {
 public:
  void Add(const std::string& reason);
  // It does not depend on the order in which they were added.
  std::string Of(const std::string& reason) const;

 private:
  // By the text around the places: what stands for a number in each, or nothing if none has been seen there.
  std::unordered_map<std::string, std::vector<std::string>> numbers_;
};

}  // namespace tine
