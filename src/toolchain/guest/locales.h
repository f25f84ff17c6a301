// Keeps the C++ library's locales out of conflicts. See journal/library-bookkeeping.md.
#pragma once

#include "toolchain/guest/claims.h"
#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// Removes the reference counts and caches of every locale and facet. As the counts then miss what children keep, those
// locales are made to last for ever.
void RemoveLocales(RangeSet& kept, Claims& claims);

// The locales that a child made and that still exist, so that its parent's later forks know of them.
PrivateVector<Address> OwnLocales();
void AdoptLocale(Address locale);

// Of the `locale::id` at that address. A kind that has none yet is numbered by the root, which a child asks through its
// parent, as for stream_indices.h. So all tasks agree, and none but the root writes it.
std::uint64_t IndexOfFacet(abi::Address kind);

}  // namespace tine::guest
