#pragma once

#include <vector>

#include "tools/debug/command/copied_files.h"

namespace tine {

// The program and the shared libraries of a command's process, by its dynamic linker's list.
class Libraries {
 public:
  // Where each library that was loaded by a relative name also is, by the last part of that. A gdb that reads no XML
  // knows only that name.
  static constexpr char kFolderOfRelative[] = "/.relative";

  explicit Libraries(CopiedFiles& files) : files_(files) {}

  // At first, and after each exec: copies the program and its dynamic linker. Returns the program's path.
  Result<std::string> TakeProgram(const AttachedProcess& process);
  // Where its r_debug is, for a program whose dynamic section does not say.
  void SetList(std::uint64_t address) { list_ = address; }
  // Copies those that have been loaded since.
  Result<> Update(const AttachedProcess& process);
  // As of the last Update, for qXfer:libraries-svr4.
  std::string Describe() const;

  bool IsProgram(std::uint64_t entry) const { return entry == 0 || entry == programs_entry_; }

 private:
  struct Library {
    std::uint64_t entry = 0;
    std::uint64_t bias = 0;
    std::uint64_t dynamic_section = 0;
    std::string name;
  };

  // Of its r_debug. Zero until the dynamic linker has made that.
  Result<std::uint64_t> FindList(const AttachedProcess& process) const;
  Result<std::string> Copy(const AttachedProcess& process, const std::string& name, std::uint64_t address);

  CopiedFiles& files_;
  std::uint64_t dynamic_section_ = 0;
  std::uint64_t list_ = 0;
  std::uint64_t programs_entry_ = 0;
  std::vector<Library> libraries_;
};

}  // namespace tine
