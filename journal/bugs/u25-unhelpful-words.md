# U25. Unhelpful words in the console, the API and the packaged manual

**Status.** Fixed.

**Found** in 76339acc by an independent test, by a language model.

| What | Now | Test |
|---|---|---|
| The console refused a dated key as "not a UUID" | It follows the key | `test_a_transfer_is_followed_by_its_key` |
| It lost the legs after an abort | They come back | `test_the_legs_come_back_when_a_transfer_turns_out_to_have_aborted` |
| It named no row for an empty field | It names the row | `test_an_empty_field_is_named_by_its_row` |
| A wrong type got "Failed to deserialize the JSON body into the target type … expected u64" | The answer names the field, and says that it must be a whole number from 0 up. Queries get the same | `a_wrong_type_is_explained_in_the_words_of_json` |
| 218 of the packaged manual's 578 links led nowhere | The package's script mends them | `every_link_in_the_packaged_manual_leads_to_a_packaged_file` |

The gateway rewords its parsers' messages, so a new version of a parser could bring its own words back. The test has the whole sentences, and would show that.
