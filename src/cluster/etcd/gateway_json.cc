#include "cluster/etcd/gateway_json.h"

#include <algorithm>
#include <charconv>
#include <map>

#include "base/bytes.h"
#include "base/error_code.h"
#include "net/base64.h"

namespace tine::etcd {
namespace {

// gRPC's status codes.
constexpr std::uint64_t kInvalidArgument = 3;
constexpr std::uint64_t kNotFound = 5;
constexpr std::uint64_t kOutOfRange = 11;

std::string BytesField(const Json& object, const char* name) { return FromBase64(TextField(object, name)); }

// The least key beyond all that start with `prefix`. For etcd, a zero byte means that there is no end.
std::string PrefixEnd(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(prefix.back() + 1);
  return prefix;
}

Json ToJson(const Get& get) {
  Json range = KeyRange(get.key, get.prefix);
  if (!get.from.empty()) range["key"] = ToBase64(get.key + get.from);
  if (get.limit > 0) range["limit"] = get.limit;
  if (get.modified_after > 0) range["min_mod_revision"] = get.modified_after + 1;
  return {{"request_range", std::move(range)}};
}
Json ToJson(const Delete& erase) { return {{"request_delete_range", KeyRange(erase.key, erase.prefix)}}; }
Json ToJson(const Put& put) {
  return {{"request_put",
           {{"key", ToBase64(put.key)}, {"value", ToBase64(put.value)}, {"lease", std::to_underlying(put.lease)}}}};
}

Json ToJson(const std::vector<Operation>& operations) {
  Json list = Json::array();
  for (const Operation& operation : operations) {
    list.push_back(std::visit([](const auto& alternative) { return ToJson(alternative); }, operation));
  }
  return list;
}

Entry ToEntry(const Json& pair) {
  return {BytesField(pair, "key"), BytesField(pair, "value"),
          static_cast<Revision>(NumberField(pair, "create_revision")),
          static_cast<Revision>(NumberField(pair, "mod_revision"))};
}

}  // namespace

const Json& Field(const Json& object, const char* name) {
  static const Json kNull;
  const auto found = object.find(name);
  return found == object.end() ? kNull : *found;
}

std::uint64_t NumberField(const Json& object, const char* name) {
  if (const Json& field = Field(object, name); field.is_number_unsigned()) return field;
  const std::string text = TextField(object, name);
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

std::string TextField(const Json& object, const char* name) {
  const Json& field = Field(object, name);
  return field.is_string() ? field.get<std::string>() : std::string();
}

Revision RevisionOf(const Json& response) {
  return static_cast<Revision>(NumberField(Field(response, "header"), "revision"));
}

std::uint64_t ClusterOf(const Json& response) { return NumberField(Field(response, "header"), "cluster_id"); }

Json KeyRange(const std::string& key, bool prefix) {
  if (!prefix) return {{"key", ToBase64(key)}};
  return {{"key", ToBase64(key.empty() ? std::string{'\0'} : key)}, {"range_end", ToBase64(PrefixEnd(key))}};
}

Json ToJson(const Transaction& transaction) {
  Json conditions = Json::array();
  for (const auto& [key, modified] : transaction.conditions) {
    conditions.push_back({{"key", ToBase64(key)}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", modified}});
  }
  return {{"compare", conditions}, {"success", ToJson(transaction.then)}, {"failure", ToJson(transaction.otherwise)}};
}

Json ToJsonOrLater(const Transaction& transaction) {
  Json request = ToJson(transaction);
  for (Json& condition : request["compare"]) {
    condition["result"] = "GREATER";
    condition["mod_revision"] = condition["mod_revision"].get<Revision>() - 1;
  }
  return request;
}

Json ToJsonAt(std::span<const Get> gets, Revision revision) {
  Json request = ToJson(Transaction{.then = {gets.begin(), gets.end()}});
  for (Json& get : request["success"]) get["request_range"]["revision"] = revision;
  return request;
}

Outcome ToOutcome(const Json& response) {
  Outcome outcome{.succeeded = Field(response, "succeeded") == true, .revision = RevisionOf(response)};
  outcome.cluster = NumberField(Field(response, "header"), "cluster_id");
  for (const Json& part : Field(response, "responses")) {
    for (const Json& pair : Field(Field(part, "response_range"), "kvs")) outcome.entries.push_back(ToEntry(pair));
  }
  return outcome;
}

Changes ToChanges(const Json& events) {
  Changes changes;
  std::map<std::string, std::optional<Entry>> latest;
  for (const Json& event : events) {
    const Entry entry = ToEntry(Field(event, "kv"));
    changes.revision = entry.modified;
    latest[entry.key] = Field(event, "type") == "DELETE" ? std::nullopt : std::optional(entry);
  }
  for (auto& [key, entry] : latest)
    entry ? changes.written.push_back(*std::move(entry)) : changes.deleted.push_back(key);
  return changes;
}

std::optional<Refusal> ToRefusal(const Json& response) {
  const Json& error = Field(response, "error");
  if (error.is_null()) return std::nullopt;
  const std::string message = TextField(error, "message");
  const std::uint64_t code = NumberField(error, error.contains("grpc_code") ? "grpc_code" : "code");
  // The gateway gives the same code for a path that it does not serve, which says nothing of any key or lease.
  const bool is_absent = code == kNotFound && message.starts_with("etcdserver: ");
  const ErrorKind kind = is_absent                                         ? ErrorKind::kNotFound
                         : code == kInvalidArgument || code == kOutOfRange ? ErrorKind::kBadInput
                                                                           : ErrorKind::kUnavailable;
  if (message.ends_with("database space exceeded")) {
    return Refusal{{kind, "it is full: " + message + "; see \"When etcd is full\" in operations.md"}};
  }
  if (message.ends_with("is a future revision")) return Refusal{{kind, message, ErrorCode::kFutureRevision}};
  return Refusal{{kind, message}, message.ends_with("no leader") || message.ends_with("not supported for learner")};
}

bool IsFutureRevision(const Error& error) { return error.code == ErrorCode::kFutureRevision; }

}  // namespace tine::etcd
