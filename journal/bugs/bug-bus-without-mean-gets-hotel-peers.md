# A bus with few labels and no unlabelled mean had hotel peers

**Found** by an independent audit: in a `motion` fleet of buses and hotel rooms, 90% to 96% of the buses with 10 labels had
hotel peers. Its script was not kept. With tags, the case repeated only for uploads without a mean, at 76% of all buses.

**Cause.** Only a site with a mean had a penalty for other room types.

**Fix.** In [algorithm version 6](../algorithm-version-6.md#room-types-without-a-mean), a site with an occupied label takes no
other type if two well-labelled peers of its own are within its limit. The share fell from 67% to 7% over two fleets.

**Open.** Without two such peers, a bus without a mean keeps hotel peers: removing them raised its MAE by 0.10. Without any
tags, all of those buses have hotel peers, with 14% of the weight.

**Tests.** `test_bus_with_few_labels_and_no_mean_gets_no_hotel_peer`, and the expected failure after it.
