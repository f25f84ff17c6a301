#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <initializer_list>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/ids.h"
#include "net/host_port.h"

namespace tine {

// Reads a configuration file. Every error is kBadInput, and names the file and the line.
class TomlFile {
 public:
  // `remedy` is for a file that cannot be read.
  static Result<TomlFile> Parse(const std::filesystem::path& path,
                                std::string_view remedy = "`tine cluster init` writes one");

  const toml::table& root() const { return root_; }

  // So that a misspelt key is not silently ignored.
  Result<> CheckKeys(const toml::table& table, std::initializer_list<std::string_view> known) const;
  Result<const toml::node*> Require(const toml::table& table, std::string_view key) const;

  Result<std::string> Text(const toml::table& table, std::string_view key) const;
  // Absolute; and `otherwise` if the key is missing. Both are relative to the file's folder.
  Result<std::filesystem::path> Path(std::string_view key, const char* otherwise) const;
  Result<std::optional<std::uint64_t>> Count(std::string_view key, std::uint64_t max) const;  // From 1.
  Result<NodeId> Node(const toml::table& table, std::string_view key, std::size_t nodes) const;
  Result<NodeId> ToNode(const toml::node& value, std::string_view key, std::size_t nodes) const;
  Result<HostPort> ToAddress(const toml::node& value) const;

  std::unexpected<Error> Complain(const toml::source_region& where, std::string_view problem) const;

 private:
  std::filesystem::path path_;
  toml::table root_;
};

}  // namespace tine
