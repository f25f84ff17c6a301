#include "tools/dashboard/metrics.h"

namespace tine {
namespace {

// A user's name has no character that a label would have to escape.
std::string UsageMetrics(const ShowUsage::Reply& usage) {
  std::string text;
  const auto add = [&](std::string_view name, auto value_of, std::string_view help) {
    text += fmt::format("# HELP tine_user_{0} {1}\n# TYPE tine_user_{0} gauge\n", name, help);
    for (const auto& [user, row] : usage) {
      text += fmt::format("tine_user_{}{{user=\"{}\"}} {}\n", name, user, std::invoke(value_of, row));
    }
  };
  if (usage.empty()) return text;
  const auto seconds = [](const ShowUsage::Row& row) { return std::chrono::duration<double>(row.cpu_time).count(); };
  const auto quota = [](const ShowUsage::Row& row) {
    return row.quota_bytes ? std::to_string(*row.quota_bytes) : "+Inf";
  };
  add("runs", &ShowUsage::Row::runs, "The user's runs in the whole cluster.");
  add("cpu_seconds", seconds, "The processor time of those that have ended, and of those in the bin.");
  add("stored_bytes", &ShowUsage::Row::bytes, "The size of one copy of the user's runs.");
  add("quota_bytes", quota, "Past this, the user's new jobs are refused.");
  return text;
}

}  // namespace

HttpResponse Metrics(const NodeStatus& status, const NodeLoad& load, const ShowUsage::Reply& usage) {
  std::string text;
  const auto add = [&](std::string_view name, auto value, std::string_view help) {
    text += fmt::format("# HELP tine_{0} {1}\n# TYPE tine_{0} {2}\ntine_{0} {3}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge", value);
  };
  add("ready", int{status.ready}, "1 if the node is registered, and its member of etcd, if it has one, votes.");
  add("live_nodes", load.live_nodes, "Nodes that this one believes to be alive.");
  add("healthy", int{status.health == "ok"}, "0 if the node's disk or links are slow or have failed.");
  add("slow_nodes", load.slow_nodes, "Nodes that the cluster judges slow, and gives no new copies or runs.");
  add("failed_nodes", load.failed_nodes, "Nodes that are running, but that the cluster treats as dead.");
  add("disk_wait_seconds", std::chrono::duration<double>(load.disk_wait).count(),
      "How long a small synced write takes.");
  add("slots", load.work.slots, "How many tasks the node runs at once.");
  add("busy_slots", load.work.busy_slots, "Slots that are running a task.");
  add("attempts_total", load.work.attempts, "Attempts at tasks that have ended here.");
  add("task_cpu_seconds_total", std::chrono::duration<double>(load.work.task_cpu).count(), "Their processor time.");
  add("checkpoint_bytes", load.work.checkpoint_bytes, "Of its own tasks' checkpoints and others', on its disk.");
  add("checkpoint_cpu_seconds_total", std::chrono::duration<double>(load.work.checkpoint_cpu).count(),
      "Processor time spent on taking and copying checkpoints, without the network's.");
  add("runs_known", load.work.runs, "Runs that the node works on, or has been invited to.");
  add("runs_led", load.runs_led, "Runs that the node is leading.");
  add("runs_queued", load.runs_queued, "Runs that wait for the node to lead them.");
  add("runs_to_repair", load.runs_to_repair, "Runs in the node's care that have too few proven copies.");
  add("runs_in_bin", load.runs_in_bin, "Runs in the node's care that are in the bin, as of the last minute.");
  add("bin_bytes", load.bytes_in_bin, "The size of one copy of each, though they may share files with other runs.");
  add("unreadable_entries_total", load.unreadable_entries, "Times that it could not read a run's entry in etcd.");
  const VaultLoad& vault = load.vault;
  add("runs_short_of_copies", vault.runs_short_of_copies ? std::to_string(*vault.runs_short_of_copies) : "NaN",
      "Runs in the node's care that lack a proven copy on a live node. NaN while etcd does not answer.");
  add("vault_failed", int{vault.failed}, "1 while the node's vault has failed, so that none of its copies counts.");
  add("vault_failures_total", vault.failures, "How often it has failed.");
  add("scrubbed_bytes_total", vault.scrubbed_bytes, "Read from the disk by the scrubber.");
  add("scrub_passes_total", vault.scrub_passes, "Passes over the whole vault that have ended.");
  add("scrub_errors_total", vault.scrub_errors, "Errors that have interrupted a pass.");
  add("scrub_age_seconds", std::chrono::duration<double>(vault.scrub_age).count(),
      "Since the last full pass ended, or else since the first began.");
  add("proved_bytes_total", vault.proved_bytes, "Read back from the disk to acknowledge or repair runs.");
  add("damaged_blobs_total", vault.damaged_blobs, "Stored blobs that have been found damaged or missing.");
  add("damaged_copies", vault.damaged_copies, "Runs whose copies here are damaged, and not yet mended.");
  add("mended_copies_total", vault.mended_copies, "Those that have been mended.");
  add("memory_budget_bytes", load.memory_budget_bytes, "The node's --memory.");
  add("peak_memory_bytes", status.peak_memory_bytes, "The most of that which it has used.");
  add("resident_bytes", load.resident_bytes, "Resident memory of the node's own process.");
  add("free_disk_bytes", load.free_disk_bytes, "What is left on the disk of the node's vault.");
  add("connections", status.connections, "Connections to other nodes.");
  add("sent_bytes_total", status.bytes_sent, "Sent to nodes and clients, as encrypted.");
  add("sent_checkpoint_bytes_total", load.work.sent_checkpoint_bytes, "Of that, running tasks' checkpoints.");
  add("sent_blob_bytes_total", load.work.sent_blob_bytes, "Of that, data that running tasks read.");
  add("received_bytes_total", status.bytes_received, "Received from nodes and clients, as encrypted.");
  add("sent_messages_total", status.messages_sent, "Messages sent to other nodes.");
  add("received_messages_total", status.messages_received, "Messages received from other nodes.");
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = text + UsageMetrics(usage)};
}

}  // namespace tine
