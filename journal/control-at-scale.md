# The control of 1,000 nodes

## The question that one host cannot answer

With 1,000 nodes, 2,000 jobs and 200 people, what holds up listings and urgent jobs after a silent rack, an overload and a power cut, and are they prompt again within 30 s?
1,000 busy nodes do not fit on one host, and [the simulator did not show the waits](bugs/H2501-a-silent-rack-holds-up-listings.md). The smallest cluster that answers it has 25 machines of 4 cores, with 40 nodes on each, and one for the clients.
