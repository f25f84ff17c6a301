// How a closure gets to its child, and a value back. Not part of the API; journal/closures.md has the reasons.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

#include "tine/detail/children.h"
#include "tine/detail/place.h"

namespace tine::detail {

template <class R>
inline constexpr Returns kReturns = std::is_reference_v<R> || PlainData<R> ? Returns::kBytes : Returns::kHeapObject;
template <>
inline constexpr Returns kReturns<void> = Returns::kNothing;

template <class F>
inline constexpr bool kIsFunctionWrapper = false;
template <class Signature>
inline constexpr bool kIsFunctionWrapper<std::function<Signature>> = true;

// So that a closure's own operator new is not used.
template <class F>
struct KeptClosure {
  explicit KeptClosure(F& from) : f(std::move(from)) {}
  F f;
};

// A closure that owns nothing runs where it is, and each child's changes to it are its own. Any other is an ordinary
// object on the heap, which the parent destroys after the last join.
template <class F>
Body BodyOf(F& f, void (*run)(void*, std::size_t)) {
  Body body = {.run = run, .closure_bytes = sizeof(F)};
  if constexpr (PlainData<F>) {
    body.closure = std::addressof(f);
  } else {
    body.closure = new KeptClosure<F>(f);
    body.destroy = [](void* kept) { delete static_cast<KeptClosure<F>*>(kept); };
  }
  return body;
}

template <class T>
void ReturnBytesOf(const T& value) {
  Return(std::addressof(value), sizeof(T));
}

// After a closure, so that its last call is no tail call, and a backtrace still has that line.
inline void StayOnStack() { asm volatile(""); }

template <class F>
void RunOne(void* closure, std::size_t) {
  F& f = *static_cast<F*>(closure);
  using R = decltype(f());
  if constexpr (std::is_void_v<R>) {
    f();
    StayOnStack();
  } else if constexpr (std::is_reference_v<R>) {
    R referent = f();
    ReturnBytesOf(std::addressof(referent));
  } else if constexpr (PlainData<R>) {
    ReturnBytesOf(f());
  } else {
    ReturnBytesOf(new std::remove_cv_t<R>(f()));
  }
}

template <class T>
T JoinForBytes(const Children& child) {
  alignas(T) std::byte bytes[sizeof(T)];
  child.JoinNext(bytes);
  return std::move(*std::launder(reinterpret_cast<T*>(bytes)));
}

template <class R>
R JoinForValue(const Children& child) {
  if constexpr (std::is_void_v<R>) {
    child.JoinNext({});
  } else if constexpr (std::is_reference_v<R>) {
    return static_cast<R>(*JoinForBytes<std::remove_reference_t<R>*>(child));
  } else if constexpr (PlainData<R>) {
    return JoinForBytes<std::remove_cv_t<R>>(child);
  } else {
    const std::unique_ptr<std::remove_cv_t<R>> value(JoinForBytes<std::remove_cv_t<R>*>(child));
    return std::move(*value);
  }
}

template <class F>
Children ForkOne(F& f, const ForkOptions& options) {
  Body body = BodyOf(f, RunOne<F>);
  body.returns = kReturns<decltype(f())>;
  return Children(1, body, options);
}

// `tine debug` knows this name, and does not take a copy constructor for the child's first line.
template <class F>
F CopyClosure(const F& f) {
  return F(f);
}

// Whether each child of a group copies a closure that owns something. One that is called as const is not asked if it
// can be copied: a vector of unique_ptr would say yes.
template <class F>
inline constexpr bool kIsCopiedByEachChild =
    !PlainData<F> && (kIsFunctionWrapper<F> || !std::is_invocable_v<const F&, std::size_t&>) &&
    std::is_copy_constructible_v<F>;

template <class F>
const char* SignatureWith() {
  return __PRETTY_FUNCTION__;
}

template <class F>
void RunOneOfMany(void* closure, std::size_t index) {
  F& f = *static_cast<F*>(closure);
  if constexpr (kIsCopiedByEachChild<F>) {
    F copy = CopyClosure(f);
    static_cast<void>(copy(index));
  } else {
    static_cast<void>(f(index));
    StayOnStack();
  }
}

template <class F>
Children ForkMany(std::size_t count, F& f, const ForkOptions& options) {
  Body body = BodyOf(f, RunOneOfMany<F>);
  if constexpr (!PlainData<F> && !kIsCopiedByEachChild<F>) body.shared_closure = SignatureWith<F>();
  return Children(count, body, options);
}

}  // namespace tine::detail
