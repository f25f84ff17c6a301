// Built with -fno-access-control: it reads the insides of libstdc++'s locales.
#include "toolchain/guest/locales.h"

#include <algorithm>
#include <locale>
#include <span>

#include "abi/stream_indices.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/private_memory.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/wrap.h"

extern "C" std::size_t __real__ZNKSt6locale2id5_M_idEv(const std::locale::id* kind);

namespace tine::guest {
namespace {

using Locale = std::locale::_Impl;
using Facet = std::locale::facet;

// A count that no releases bring to zero.
constexpr _Atomic_word kForEver = 1 << 30;

constinit Lazy<PrivateSet<Locale*>> locales;
// With the vtable of each, which shows whether it still exists: one that the program owns can outlive no count.
constinit Lazy<PrivateMap<const Facet*, const void*>> lasting_facets;
// What this task and its ancestors were told, by the address of the kind. The library's own variables are merged, so a
// child leaves them alone.
constinit Lazy<PrivateMap<Address, std::uint64_t>> granted_indices;
constinit _Atomic_word end_of_grants = 0;

const void* VtableOf(const void* object) { return *static_cast<const void* const*>(object); }

bool Lasts(_Atomic_word count) { return count > kForEver / 2; }

void MakeLast(Locale& locale) {
  locale._M_refcount = kForEver;
  for (const Facet** table : {locale._M_facets, locale._M_caches}) {
    for (const Facet* facet : std::span(table, locale._M_facets_size)) {
      if (facet == nullptr || Lasts(facet->_M_refcount)) continue;
      facet->_M_refcount = kForEver;
      (*lasting_facets)[facet] = VtableOf(facet);
    }
  }
}

template <class T>
Range RangeOf(const T* first, std::size_t count = 1) {
  return {reinterpret_cast<Address>(first), reinterpret_cast<Address>(first + count)};
}

// The tables that a ctype<char> fills when it first widens or narrows a character.
Range CharacterCachesOf(const Facet* facet) {
  const auto* characters = static_cast<const std::ctype<char>*>(facet);
  return {AddressOf(&characters->_M_widen_ok), AddressOf(&characters->_M_narrow_ok + 1)};
}

bool StillLasts(Address address) {
  const auto* facet = reinterpret_cast<const Facet*>(address);
  const auto entry = lasting_facets->find(facet);
  return entry != lasting_facets->end() && VtableOf(facet) == entry->second && Lasts(facet->_M_refcount);
}

constexpr ClaimKind kFacet = {StillLasts,
                              [](Address facet) { lasting_facets->erase(reinterpret_cast<const Facet*>(facet)); }};

void NoteInstalled(const std::locale& locale) {
  if (locale._M_impl == std::locale::_S_classic) return;
  // Or each child that formats a number would fill this cache for itself, and leak it.
  std::__use_cache<std::__numpunct_cache<char>>()(locale);
}

// The classic locale is private, so one that a child made would not exist for the streams that its join brought. It is
// made before main instead, but only if the program links it: nothing else keeps this section. That saves 0.6 MB.
void MakeClassicLocale() { std::locale::classic(); }
[[gnu::section(".tine.preinit_if_used")]] constexpr auto kMakeClassicLocale = MakeClassicLocale;

}  // namespace

void RemoveLocales(RangeSet& kept, Claims& claims) {
  if (!locales.made()) return;
  for (Locale* locale : *locales) {
    if (!Lasts(locale->_M_refcount)) MakeLast(*locale);
    kept.Remove(RangeOf(locale));
    kept.Remove(RangeOf(locale->_M_caches, locale->_M_facets_size));
  }
  std::erase_if(*lasting_facets, [](const auto& entry) { return !StillLasts(AddressOf(entry.first)); });
  PrivateSet<const Facet*> character_facets;
  for (const Locale* locale : *locales) character_facets.insert(locale->_M_facets[std::ctype<char>::id._M_id()]);
  for (const auto& [facet, vtable] : *lasting_facets) {
    const std::array parts = {RangeOf(&facet->_M_refcount),
                              character_facets.contains(facet) ? CharacterCachesOf(facet) : Range{}};
    claims.Add(kFacet, AddressOf(facet), parts, std::array{AddressOf(facet)}, kept);
  }
}

PrivateVector<Address> OwnLocales() {
  PrivateVector<Address> own;
  if (!locales.made()) return own;
  for (const Locale* locale : *locales) {
    if (task.heap.Owns(AddressOf(locale))) own.push_back(AddressOf(locale));
  }
  return own;
}

void AdoptLocale(Address locale) { locales->insert(reinterpret_cast<Locale*>(locale)); }

std::uint64_t IndexOfFacet(Address kind) {
  const auto* const id = reinterpret_cast<const std::locale::id*>(kind);
  if (id->_M_index != 0) return id->_M_index - 1;
  if (granted_indices.made() && granted_indices->contains(kind)) return (*granted_indices)[kind];
  if (!task.is_root() && task.origin->keeps_heap && abi::kImage.Contains(kind)) {
    abi::GrowHeap request = {.size_bytes = abi::kWantsIndices | abi::kWantsFacet | kind};
    CallNode(Call::kGrowHeap, request);
    if (!request.grant.empty()) {
      end_of_grants = std::max<_Atomic_word>(end_of_grants, request.grant.end);
      return (*granted_indices)[kind] = request.grant.begin;
    }
  }
  std::locale::id::_S_refcount = std::max(std::locale::id::_S_refcount, end_of_grants);
  return __real__ZNKSt6locale2id5_M_idEv(id);
}

// locale::id::_M_id.
extern "C" std::size_t __wrap__ZNKSt6locale2id5_M_idEv(const std::locale::id* kind) {
  return IndexOfFacet(AddressOf(kind));
}

// locale::_Impl's constructor for the classic locale. Its facets' counts miss what children keep, and they are static.
WRAP(void, _ZNSt6locale5_ImplC1Em, Locale* locale, std::size_t count) {
  asm("" : : "r"(&kMakeClassicLocale));
  __real__ZNSt6locale5_ImplC1Em(locale, count);
  for (const Facet** table : {locale->_M_facets, locale->_M_caches}) {
    for (const Facet* facet : std::span(table, locale->_M_facets_size)) {
      if (facet != nullptr) facet->_M_refcount = kForEver;
    }
  }
}

// Its constructors from another and from a name.
WRAP(void, _ZNSt6locale5_ImplC1ERKS0_m, Locale* locale, const Locale* from, std::size_t count) {
  __real__ZNSt6locale5_ImplC1ERKS0_m(locale, from, count);
  locales->insert(locale);
}

WRAP(void, _ZNSt6locale5_ImplC1EPKcm, Locale* locale, const char* name, std::size_t count) {
  __real__ZNSt6locale5_ImplC1EPKcm(locale, name, count);
  locales->insert(locale);
}

// Its destructor.
WRAP(void, _ZNSt6locale5_ImplD1Ev, Locale* locale) {
  locales->erase(locale);
  __real__ZNSt6locale5_ImplD1Ev(locale);
}

// ios_base::imbue.
WRAP(std::locale*, _ZNSt8ios_base5imbueERKSt6locale, std::locale* old, std::ios_base* stream,
     const std::locale* locale) {
  NoteInstalled(*locale);
  return __real__ZNSt8ios_base5imbueERKSt6locale(old, stream, locale);
}

// locale::global.
WRAP(std::locale*, _ZNSt6locale6globalERKS_, std::locale* old, const std::locale* locale) {
  NoteInstalled(*locale);
  return __real__ZNSt6locale6globalERKS_(old, locale);
}

}  // namespace tine::guest
