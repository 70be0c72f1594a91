# `make test` started a worker for each core under a CPU quota

Found by the project's review.

## How it showed

Live tests failed in a container with a quota.

## Cause

`nproc` ignores cgroup quotas. `count_cores` read only the root group's.

## Fix

The Makefile uses `count_cores`, which reads every enclosing group.

## Test

`test_cores_are_limited_by_the_quota_of_any_enclosing_group`.
