# NSL1: a user's function is taken for Verilator's, and loses its test for null

**Status:** fixed

**Found by:** a review of [the faster models](../faster-models.md), before their release.

**Showed:** in a program without Verilator, `Node___eval(Node*)` failed with a bad access when given a null, though it tested for one.

**Cause:** the pass took any `CLASS___eval...(CLASS*)` for a model's function, and declared its argument readable. Now the class must be Verilator's root, or the name must have a scope under `TOP`.

**Fix:** A user's function could still fit those names. So the argument is now declared readable only if the function begins by using the object, before any branch or other call.

**Test:** `test_a_users_function_with_a_like_name_may_be_given_a_null`, in tests/toolchain/test_model_functions.py.

**Cost:** A model's function that begins otherwise keeps its branches; not measured. Only Verilator 5.006 was run.
