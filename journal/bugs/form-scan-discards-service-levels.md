# The scan for device forms discarded a service's levels

**Found by** the independent tester of the clients and scoring, a model.

**Symptom.** After an upgrade from 0.4.0, complete verdicts on a UDID fell from 4 to 1 until the service had scored it again.

**Cause.** A retokenization removes the old record before it adds the new one, and a token without reports loses its service level.

**Fix.** Tokens keep their level, and an added form takes the reported form's. A replica of 0.4.0 still resets them, so the reply for an unscored identifier now includes an unchanged level.
A draft marked the kept level as provisional instead. It was dropped, because the floor then raised a level 1 with five reports to 4.

**Cost.** One more point read for each scored identifier.

**Test.** `retokenization_keeps_the_service_level_and_copies_it_to_added_forms`.
