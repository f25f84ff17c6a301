#pragma once

#include "cluster/node/testing/simulated_cluster.h"

namespace tine::simulation {

// Changes a cluster in the steps that `tine cluster` takes, by the shipped plan, and never gives up. Its calls are for
// one thread of the client host.
class ModelAdministrator {
 public:
  // `broken` are the nodes that will never work again. Whenever it has to wait, it drains them too.
  ModelAdministrator(SimulatedCluster& cluster, const std::set<NodeId>& broken) : cluster_(cluster), broken_(broken) {}

  // At that time its command is killed: each call returns at once, having done some of its steps or none.
  void InterruptAt(Time time) { interrupted_at_ = time; }
  // From now on it asks no node again that has refused it and is still not ready. As the shipped command does, it
  // passes over two such nodes at most.
  void PassOverRefusers() { passes_over_ = true; }
  // From now on it changes the cluster whoever is unheard, as release 0.1.0 did. What that left must stay safe.
  void IgnoreTheCensus() { ignores_census_ = true; }
  // Adds the next spare, or the one that an interrupted command was adding.
  void Add(NodeId node);
  void Add() { Add(NodeId(cluster_.config().nodes.size())); }
  void Drain(const std::vector<NodeId>& nodes);
  // When it returns, the command has said that they can be stopped at no risk.
  void AwaitIdle(const std::vector<NodeId>& nodes);
  void Resume(const std::vector<NodeId>& nodes);
  void Remove(const std::vector<NodeId>& nodes);
  // Returns the rest.
  std::vector<NodeId> RemoveUnheard(std::vector<NodeId> nodes);
  void RemoveByForce(const std::vector<NodeId>& nodes);
  // What every command does first, even one that is repeated and has nothing left to change.
  Result<> Refresh();
  // Tries once to start etcd over.
  Result<> Recover();
  // The two halves of that, for a site's etcd.
  bool IsToldToRecover(NodeId node);
  Result<> Overrule(NodeId node);

  // Why it last had to wait.
  const std::string& obstacle() const { return obstacle_; }

 private:
  template <class Request>
  Result<typename Request::Reply> Call(NodeId node, Request request);
  template <class Request>
  Result<typename Request::Reply> Call(Request request) {
    const NodeId node = ChooseNode();
    Result<typename Request::Reply> reply = Call(node, std::move(request));
    if (!reply && passes_over_) refusers_.insert(node);
    return reply;
  }
  NodeId ChooseNode();
  void Persist(const std::function<Result<>()>& attempt);
  Result<> Change(const std::function<Result<>(ClusterConfig&)>& change, bool may_force = false);
  void SeatEtcd();
  bool IsReady(NodeId node);
  bool is_interrupted() const { return cluster_.now() >= interrupted_at_; }

  SimulatedCluster& cluster_;
  const std::set<NodeId>& broken_;
  std::string obstacle_;
  std::vector<NodeId> forced_;  // During RemoveByForce, those that had been heard.
  bool passes_over_ = false;
  bool ignores_census_ = false;
  std::set<NodeId> refusers_;
  Time interrupted_at_ = Time::max();
};

}  // namespace tine::simulation
